mod floods;
mod found;
mod fuzzing;
mod open_seeds;
mod seeds;
mod stalls;
