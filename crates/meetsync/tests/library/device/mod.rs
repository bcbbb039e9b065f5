mod audit;
mod explain;
mod export;
mod freshness;
mod rescue;
mod signing;
