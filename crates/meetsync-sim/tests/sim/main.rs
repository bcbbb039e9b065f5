mod floods;
mod found;
mod fuzzing;
mod seeds;
