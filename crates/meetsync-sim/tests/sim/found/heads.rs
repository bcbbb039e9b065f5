//! Answers that rest on heads.

use super::*;

/// More than can be revoked in the flights before the heads are compared.
const ADMINS: usize = 1500;

/// A witness lists no head of an admin whom it knows to be revoked. Here the heads are compared while such revocations still
/// cross, and the device has agreed on the admins' slots only in an earlier meeting, which is stale by now.
#[test]
fn heads_give_no_answer_before_their_own_meeting_has_agreed_on_the_admins() -> Checked {
    for behind in [0, 1] {
        let mut script = Script::new(0);
        script.caps = Caps { heads_from: 2, ahead_of_heads_bytes: 1, team_admins: 2 * ADMINS, ..script.caps };
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let (question, sponsor) = (Question::Roster(scope("north/a")), GENESIS.member("admin-a"));
        let admins =
            Vec::from_iter((0..ADMINS).map(|n| script.enroll(sponsor, &format!("admin-{n}"), Role::Admin)));
        let mut signed = Vec::new();
        for (version, admin) in (1..).zip(&admins) {
            let roster = admin.sign_on(script.date, Body::Roster(Roster::new(scope("north/a"), version, [])));
            script.env.registry.register([&roster]);
            signed.extend(admin.chain.iter().cloned().chain([roster]));
        }
        for node in &mut nodes {
            node.add(&signed)?;
        }
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(nodes[behind].ask(&question)?);

        nodes[1 - behind]
            .add(&Vec::from_iter(admins.iter().flat_map(|admin| script.revocation("admin-a", admin))))?;
        script.env.time.advance(nodes[behind].settings.stale_after);
        script.meet(&mut nodes, |nodes| nodes[behind].ask(&question).map(drop))?;
        assert!(nodes[behind].ask(&question)?);
    }
    Ok(())
}
