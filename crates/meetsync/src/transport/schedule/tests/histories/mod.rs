//! The real schedule in random histories, on a simulated clock.
//!
//! A [`story`] says who is there and what happens. The [`world`] plays the transport and the peers. The [`judge`] sees only
//! the story and the calls, and keeps its own books on the bounds that `docs/daemon.md` states.

mod judge;
mod story;
mod world;

#[test]
fn news_reaches_every_peer_in_reach_in_time_and_within_the_budget() {
    for seed in 0..200 {
        let story = story::Story::draw(seed);
        if let Err(why) = judge::check(&story, &world::play(&story)) {
            panic!("seed {seed}: {why}\n{}", story.summary());
        }
    }
}
