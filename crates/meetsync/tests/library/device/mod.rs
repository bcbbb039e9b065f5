mod audit;
mod explain;
mod export;
mod freshness;
mod opening;
mod rescue;
mod signing;
