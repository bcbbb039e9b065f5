//! Rosters that are small on the air and large on the disk.

use meetsync::fact::Fact;
use meetsync::fact::limits::MAX_MEMBERS;
use meetsync::{Allowances, Outcome, Settings};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{Member, Network};

#[test]
fn a_flood_of_the_largest_rosters_takes_no_more_room_than_the_allowance() {
    const ALLOWANCE: usize = 4 << 20;
    both_ways(|order| {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let members: Vec<Member> =
            (0..MAX_MEMBERS).map(|_| Member { secret: net.new_key(), ..thief.clone() }).collect();
        let junk: Vec<Fact> = (0..2000).map(|version| net.roster(thief, version, &members)).collect();
        let holder = net.device(&net.teams[20][4], &junk);
        let allowances = Allowances { team_bytes: ALLOWANCE as u64, ..Allowances::default() };
        let capped = net.device_with(&net.teams[21][4], &[], Settings { allowances, ..settings() });
        let [dialer, listener] = order([&holder, &capped]);
        for _ in 0..3 {
            let honest = net.filler_in(1..20, 30);
            give(&holder, &honest);
            net.meet(dialer, listener, 60.0).assert_both(Outcome::Partial);
            assert_eq!(count_held(&capped, &honest), honest.len());
        }
        let bytes = count_held(&capped, &junk) * junk[0].bytes().len();
        assert!((1..=ALLOWANCE).contains(&bytes), "{bytes} bytes");
    });
}
