//! Small caps, so that a world of a few hundred facts makes every list overflow.

use fastrand::Rng;
use meetsync::Caps;

use crate::machine::one_in;

/// The caps of one `node` in a `seed`. Some are left as they are, so that one overflow does not always hide another.
///
/// A new cap goes in the last list. Each of those has a stream of its own, so every seed keeps its other draws.
/// The stream is named after the cap, so a cap that is renamed keeps its stream's name behind `as`.
pub fn small_caps(rng: &mut Rng, seed: u64, node: usize) -> Caps {
    let (mut draw, usual) = (|usual| if one_in(rng, 4) { usual } else { rng.usize(1..=4) }, Caps::default());
    // The judges excuse an unattached revocation that has no room, so most seeds keep those rooms whole.
    let has_small_rooms = one_in(&mut stream(seed, 0, "rooms"), 4);
    macro_rules! caps {
        ({ $($first:tt)* } $(if $applies:tt { $($name:ident $(as $stream:literal)? in $range:expr,)* })*) => {
            Caps {
                $($first)*
                $($($name: {
                    let mut own = stream(seed, node, [$($stream,)? stringify!($name)][0]);
                    if $applies && own.bool() { own.u64($range) as _ } else { usual.$name }
                },)*)*
            }
        };
    }
    caps! {
        {
            markers_per_commit: draw(usual.markers_per_commit),
            markers_per_step: draw(usual.markers_per_step),
            retired_per_step: draw(usual.retired_per_step),
            retiring_spans: draw(usual.retiring_spans),
            further_enrollments: draw(usual.further_enrollments),
            team_admins: draw(usual.team_admins),
            wal_bytes: 128 << 10,
            name_bytes: draw(256).max(128 << 10),
            known_full: draw(usual.known_full),
            left_out: draw(usual.left_out),
            // Not drawn, so that every seed is dealt what it was before this was a cap.
            probes_per_sponsor: 1,
            batch_bytes: 500,
            late_facts: draw(usual.late_facts),
            agreed_spans: draw(usual.agreed_spans),
            kept_spans: draw(usual.kept_spans),
            agreements: draw(usual.agreements),
            team_agreement_bytes: 4096,
            copy_check_bytes: 1024,
        }
        if has_small_rooms {
            unattached_per_signer as "orphans_per_signer" in 1..=4,
            unattached_in_network as "orphans_in_network" in 8..=256,
            unattached_of_strangers as "orphans_of_strangers" in 1..=8,
            unattached_per_group as "orphans_per_group" in 1..=4,
            unattached_per_offer as "orphans_per_offer" in 1..=8,
            unattached_pages as "orphan_pages" in 1..=4,
            keys_of_fallen in 1..=4,
        }
        if true {
            kept_keys in 1..=4,
            kept_subtrees in 1..=4,
            assumed_network_mb in 1..=4,
            kept_span_bytes in 200..=2000,
            status_records in 1..=4,
            usual_admins in 1..=4,
            bulletin_keys in 1..=4,
            enrollments_read in 1..=4,
            roots_enrollments in 1..=4,
            short_search in 1..=8,
            versions_per_pass in 1..=4,
            placed_rosters in 1..=4,
            admin_enrollments in 1..=4,
            signers_looked_up in 1..=4,
            recently_revoked in 1..=4,
            pushed_new_keys in 1..=4,
            queued_spans in 1..=4,
            least_slice in 4..=8,
            sketched_slice in 8..=16,
            guessed_slice in 16..=64,
            guessed_from in 1..=4,
            divided_children in 1..=4,
            skipped_subtrees in 1..=4,
            recounted_items in 1..=4,
            former_counts in 1..=4,
            own_teams_first_from in 1..=4,
            own_team_spans in 1..=4,
            resumed_spans in 1..=4,
            remembered_peers in 1..=4,
            probed_from in 1..=4,
            probed_subtrees in 1..=4,
            probes_per_subtree in 1..=4,
            probes_per_meeting in 1..=4,
            unsettled_named in 1..=4,
            queued_facts in 1..=16,
            queued_bytes in 1..=4000,
            remembered_items in 1..=8,
            id_collisions in 1..=4,
            held_bytes in 1..=2000,
            pushed_bytes in 1..=500,
            commit_bytes in 1..=2000,
            unpacked_bytes in 1..=2000,
            late_sponsors in 1..=4,
            shown_parts in 1..=4,
            watched_subtrees in 1..=4,
            survey_keys in 1..=4,
            markers_read as "marks_read" in 1..=16,
            named_keys in 1..=4,
            sampled_admins in 1..=4,
            awaited_facts in 1..=4,
            stored_filter_bytes in 1..=16,
            copied_per_commit in 1..=4,
            note_bytes in 200..=1000,
            unstored_rosters in 1..=4,
            heads_from in 1..=4,
            ahead_of_heads_bytes in 1..=2000,
            listed_heads in 4..=32,
            unlisted_subtrees in 1..=4,
            uncompared_peers in 1..=2,
            compared_groups in 2..=4,
            heads_per_page in 1..=4,
            lacking_heads in 1..=4,
            named_rosters in 1..=16,
            streamed_from in 1..=8,
            streaming_window in 0..=1,
            streamed_slice in 1..=8,
            streamed_spans in 1..=16,
            last_turn_within_share in 1..=4,
            first_list_bytes in 1..=100,
            list_bytes_percent in 1..=8,
            head_sketch_cells in 1..=32,
            named_removals in 1..=4,
        }
    }
}

fn stream(seed: u64, node: usize, name: &str) -> Rng {
    let hash = blake3::hash(format!("{seed} {node} {name}").as_bytes());
    Rng::with_seed(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fields(caps: Caps) -> Vec<(String, u64)> {
        let field = |line: &str| {
            let (name, value) = line.trim().trim_end_matches(',').split_once(": ")?;
            Some((name.to_owned(), value.parse().unwrap()))
        };
        format!("{caps:#?}").lines().filter_map(field).collect()
    }

    /// The compiler sees to it that each is named, but not that it is made smaller.
    #[test]
    fn every_cap_is_shrunk() {
        let mut unshrunk = fields(Caps::default());
        assert_eq!(unshrunk.len() * size_of::<u64>(), size_of::<Caps>());
        for seed in 0..200 {
            let small = fields(small_caps(&mut Rng::with_seed(seed), seed, 0));
            unshrunk
                .retain(|(name, usual)| !small.iter().any(|(it, value)| it == name && 8 * value <= *usual));
        }
        assert_eq!(unshrunk, []);
    }
}
