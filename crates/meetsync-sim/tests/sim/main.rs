mod found;
mod fuzzing;
mod seeds;
