//! A notice holds a revocation that proves itself, so that must count whatever becomes of the notice's `via`.

use meetsync::fact::{Fact, Role};
use meetsync::{Intake, Settings};
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::support::{BEYOND_CORRECTION, Tablet, dock, find, says_yes};

/// A device signs a notice, and then its admin is revoked. So no peer passes on its enrollment any more.
struct Story {
    history: Vec<Fact>,
    author: Member,
    notice: Fact,
}

impl Story {
    fn new(net: &Network, revocation: &Fact) -> Self {
        let author = net.enroll(&net.teams[2][0], Role::Device);
        let notice = author.notice(revocation);
        Self { history: vec![author.enrollment(), net.depose(2)], author, notice }
    }
}

/// No disk fails here. Returns whether the device says yes for a stolen tablet after it has acknowledged the notice.
fn trusts_the_thief(is_compacted: bool) -> bool {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let story = Story::new(&net, &net.revoke(&net.teams[0][0], thief));
    let tablet = Tablet::new(&net, &net.teams[20][4], &story.history, Settings::default());
    if is_compacted {
        tablet.device.compact(&mut |_, _| {}).unwrap();
    }
    let intakes = tablet.device.add_facts(&[story.notice]).unwrap();
    assert!(matches!(intakes[..], [Intake::Stored | Intake::Pending]));
    dock(&tablet.device, &net.device(&net.teams[20][0], &story.history));
    says_yes(&tablet.device, thief)
}

#[test]
fn a_notice_by_a_cut_off_key_revokes() {
    assert!(!trusts_the_thief(false));
}

#[test]
fn it_does_so_after_a_compaction_too() {
    assert!(!trusts_the_thief(true));
}

/// The revocation was in force, and none of its bytes is damaged.
#[test]
fn a_flipped_bit_in_the_enrollment_of_a_notices_author_undoes_no_revocation() {
    let net = Network::new();
    let subkey = net.enroll(&net.teams[0][4], Role::Subkey);
    let story = Story::new(&net, &net.revoke(&net.teams[0][4], &subkey));
    let history = [story.history, vec![subkey.enrollment()]].concat();
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, Settings::default());
    give(&tablet.device, &[story.notice]);
    let admin = || net.device(&net.teams[20][0], &history);
    dock(&tablet.device, &admin());
    assert!(!tablet.device.is_trusted(&subkey.key()).unwrap());

    tablet.flip(find(&tablet.log(), story.author.enrollment().bytes()) + 100, BEYOND_CORRECTION);
    let tablet = tablet.mended();
    dock(&tablet.device, &admin());
    assert!(!says_yes(&tablet.device, &subkey));
}
