//! A device with a fresh key knows only what its witnesses have told it.

use meetsync::Device;
use meetsync_testkit::Network;
use meetsync_testkit::network::settings;

use super::support::{assert_no_yes, meet, meet_thief};

#[test]
fn a_fresh_key_that_repeats_what_the_thief_told_it() {
    let net = Network::new();
    let (stolen, wiped) = (&net.teams[2][5], net.new_device(&net.teams[0][4]));
    let new = Device::join(net.platform(), net.teams[1][4].identity(), settings()).unwrap();
    meet_thief(&net, &new, stolen, &[]);
    meet(&net, &wiped, &new);
    assert_no_yes(&wiped, stolen);
}

#[test]
fn it_is_no_second_word_about_the_thief_after_a_restart_either_until_it_has_had_one_itself() {
    let net = Network::new();
    let (stolen, wiped) = (&net.teams[2][5], net.new_device(&net.teams[10][4]));
    let (platform, member) = (net.platform(), &net.teams[21][4]);
    meet_thief(&net, &Device::join(platform.clone(), member.identity(), settings()).unwrap(), stolen, &[]);
    let new = Device::open(platform, member.identity(), settings()).unwrap();
    meet_thief(&net, &wiped, stolen, &[]);
    meet(&net, &wiped, &new);
    assert_no_yes(&wiped, stolen);
    meet(&net, &new, &net.device(&net.teams[21][3], &[]));
    meet(&net, &wiped, &new);
    assert!(wiped.status().unwrap().confirmed);
}
