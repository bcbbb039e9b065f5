//! A listener whose store moves on while its first questions are under way, as a depot's does.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::Network;
use meetsync_testkit::link::Meeting;
use meetsync_testkit::network::{count_held, give, is_revoked};

/// `news` reach the depot from elsewhere after it has asked, and before the answer is back.
fn meet_while(net: &Network, visitor: &Device, depot: &Device, news: &[Fact]) -> Meeting {
    let (start, mut news) = (net.clock.now(), Some(news));
    let meeting = net.meet_until(visitor, depot, 30.0, || {
        let has_asked = (net.clock.now() - start).as_millis() > 70;
        news.take_if(|_| has_asked).inspect(|news| give(depot, news)).is_some()
    });
    assert!(meeting.reached.is_some());
    meeting.assert_both(Outcome::Complete);
    meeting
}

#[test]
fn what_comes_from_elsewhere_meanwhile_costs_no_more_than_if_it_had_been_there() {
    let cost = |is_meanwhile: bool| {
        let net = Network::new();
        let stolen = &net.teams[7][3];
        let below_stolen = (0..150).map(|_| net.enroll(stolen, Role::Subkey).enrollment());
        let (visitor, depot) = net.pair(&below_stolen.chain(net.filler(3000)).collect::<Vec<_>>());
        give(&visitor, &net.filler_in(10..20, 5));
        give(&depot, &net.filler_in(10..20, 40));
        let filler = net.filler_in(10..20, 200);
        let news = [&filler[..], &[net.revoke(&net.teams[7][0], stolen)]].concat();
        give(&depot, if is_meanwhile { &[] } else { &news });
        let meeting = meet_while(&net, &visitor, &depot, if is_meanwhile { &news } else { &[] });
        assert!(is_revoked(&visitor, stolen) && count_held(&visitor, &filler) == count_held(&depot, &filler));
        (meeting.round_trips, meeting.bytes)
    };
    let [(round_trips, bytes), (meanwhile, bytes_meanwhile)] = [false, true].map(cost);
    assert!(meanwhile <= round_trips + 0.5, "{meanwhile} round trips against {round_trips}");
    assert!(bytes_meanwhile <= bytes, "{bytes_meanwhile} bytes against {bytes}");
}

#[test]
fn a_visitor_waits_for_unannounced_revocations_before_it_describes_what_they_cut_off() {
    let bytes = |subkeys_each: usize| {
        let net = Network::new();
        let stolen: Vec<_> = net.teams[..8].iter().map(|team| (&team[0], &team[3])).collect();
        // An announcement has room for the last five.
        let sponsors = stolen[..3].iter().flat_map(|(_, device)| std::iter::repeat_n(device, subkeys_each));
        let below = sponsors.map(|device| net.enroll(device, Role::Subkey).enrollment());
        let (visitor, depot) = net.pair(&below.chain(net.filler_in(10..20, 1000)).collect::<Vec<_>>());
        stolen.iter().for_each(|(admin, device)| give(&depot, &[net.revoke(admin, device)]));
        give(&depot, &net.filler_in(10..20, 50));
        let meeting = net.meet(&visitor, &depot, 30.0);
        assert!(stolen.iter().all(|(_, device)| is_revoked(&visitor, device)));
        meeting.assert_both(Outcome::Complete).bytes
    };
    let [with_none, with_many] = [0, 600].map(bytes);
    assert!(with_many <= with_none + 500, "{with_many} bytes against {with_none}");
}
