mod audit;
mod explain;
mod freshness;
mod signing;
