//! The model's table of who may revoke. The laws would also hold if nobody could.

use itertools::Itertools;
use meetsync::{Intake, Standing};
use meetsync_testkit::{key, roots};

use super::judge::{check_audit, model_of};
use super::script::{Consenting, Revoking, Script};
use crate::support::Phone;

fn consent(key: &str, sponsor: &str, guardians: &[&str], quorum: u8) -> Consenting {
    let guardians = guardians.iter().map(|name| name.to_string()).collect();
    Consenting { key: key.into(), sponsor: sponsor.into(), guardians, quorum, is_signed: true }
}

/// Each revocation, and whether it is valid.
fn table() -> Vec<(bool, Revoking)> {
    let plain = |key: &str, sponsor: &str| consent(key, sponsor, &[], 0);
    let (tablet, coordinator) = (&plain("t", "a"), &plain("c", "root0"));
    let admin = &consent("a", "c", &["g1", "g2", "g3"], 2);
    let crowd = ["g0", "g1", "g2", "g3", "g4", "g5", "g6", "g7", "g8"];
    let ladder = (0..9).map(|n| plain(&format!("k{n}"), &format!("k{}", n + 1))).collect_vec();
    let ladder = ladder.iter().collect_vec();
    let case = |is_valid, author: &str, key: &str, consents: &[&Consenting], cosigners: &[&str]| {
        let consents = consents.iter().copied().cloned().collect();
        let cosigners = cosigners.iter().map(|name| name.to_string()).collect();
        (is_valid, Revoking { id: "id".into(), author: author.into(), key: key.into(), consents, cosigners })
    };
    vec![
        case(true, "t", "t", &[], &[]),
        case(true, "a", "t", &[tablet], &[]),
        case(true, "root0", "t", &[tablet, admin, coordinator], &[]),
        case(true, "g1", "a", &[admin], &["g2"]),
        case(true, "courier", "a", &[admin], &["g1", "g3"]),
        case(true, "root1", "root0", &[], &["root2"]),
        case(true, "k8", "k0", &ladder[..8], &[]),
        case(false, "k9", "k0", &ladder, &[]),
        case(true, "g0", "t", &[&consent("t", "a", &crowd, 8)], &crowd[1..8]),
        case(false, "g0", "t", &[&consent("t", "a", &crowd, 9)], &crowd[1..]),
        case(false, "a", "t", &[], &[]),
        case(false, "t", "t", &[tablet], &[]),
        case(false, "t", "t", &[], &["a"]),
        case(false, "a", "t", &[tablet], &["c"]),
        case(false, "a", "t", &[tablet, admin], &[]),
        case(false, "a", "t", &[&Consenting { is_signed: false, ..tablet.clone() }], &[]),
        case(false, "a", "other", &[tablet], &[]),
        case(false, "root0", "t", &[tablet, coordinator], &[]),
        case(false, "t", "t", &[tablet, &plain("a", "t")], &[]),
        case(false, "g1", "a", &[admin], &[]),
        case(false, "g1", "a", &[admin], &["g1"]),
        case(false, "g1", "a", &[admin], &["g2", "t"]),
        case(false, "g1", "a", &[admin], &["g2", "g3"]),
        case(false, "g1", "a", &[admin, coordinator], &["g2"]),
        case(false, "g1", "t", &[tablet, admin], &["g2"]),
        case(false, "courier", "t", &[tablet], &[]),
        case(false, "root1", "root0", &[], &[]),
        case(false, "root1", "root0", &[], &["root0"]),
        case(false, "root1", "c", &[], &["root2"]),
        case(false, "a", "root0", &[&plain("root0", "a")], &[]),
        case(false, "a", "c", &[coordinator, &plain("root0", "a")], &[]),
    ]
}

/// A case holds if any of its forms is valid. One that has no encoding is invalid.
#[test]
fn each_case_is_judged_as_in_the_model_bare_or_in_a_notice() {
    let [root, ..] = roots();
    for (is_valid, case) in table() {
        let forms = Script::new().forms_of(&case);
        let notices = forms.iter().map(|form| root.notice(form)).collect();
        for facts in [forms, notices] {
            let phone = Phone::of(&root);
            assert_eq!(phone.add(&facts).contains(&Intake::Stored), is_valid, "{case:?}");
            assert_eq!(phone.standing(key(&case.key)) == Standing::Revoked, is_valid, "{case:?}");
            let model = model_of(&facts);
            assert_eq!(model.revoked.len(), usize::from(is_valid), "{case:?}");
            check_audit(&model, &phone.sound_audit());
        }
    }
}
