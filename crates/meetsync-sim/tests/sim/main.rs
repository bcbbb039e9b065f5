mod found;
mod seeds;
