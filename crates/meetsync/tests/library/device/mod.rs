mod audit;
mod explain;
mod export;
mod freshness;
mod joining;
mod opening;
mod rescue;
mod signing;
