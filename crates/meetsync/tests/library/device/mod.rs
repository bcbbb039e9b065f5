mod audit;
mod explain;
mod export;
mod freshness;
mod joining;
mod rescue;
mod signing;
