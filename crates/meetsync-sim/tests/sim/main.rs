mod floods;
mod found;
mod fuzzing;
mod open_bugs;
mod open_seeds;
mod seeds;
mod stalls;
mod warnings;
