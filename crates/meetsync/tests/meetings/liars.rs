//! Lies whose harm could outlast the liar's own meeting. The simulator tells many more.

use meetsync::meeting::Outcome;

use crate::link::both_ways;
use crate::network::{Network, count_held, give, held};
use crate::thieves::cry_flood;

#[test]
fn a_false_cry_of_flood_does_not_keep_a_later_backlog_from_crossing_in_order() {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler(9000);
        let settings = meetsync::Settings { max_flood_facts: 5000, ..crate::network::settings() };
        let victim = net.device_with(&net.teams[20][4], &history, settings);
        let honest = net.device(&net.teams[21][4], &history);
        cry_flood(&net, &net.teams[3][3], &victim, &net.coordinators, 0);

        let backlog = net.filler(3000);
        give(&honest, &backlog);
        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 1.5).assert_both(Outcome::Cut);
        assert!(count_held(&victim, &backlog) > 300);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
        assert_eq!(held(&victim), held(&honest));
        assert_eq!((victim.status().unwrap().floods, honest.status().unwrap().floods), (vec![], vec![]));
    });
}
