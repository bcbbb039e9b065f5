//! The caps and size thresholds that can bear on an answer, or on a meeting's outcome.
//!
//! No cap makes an answer wrong. What overflows is either done later, or charged to the subtree with the most
//! entries, about which the device then gives no yes. They are settings only so that the simulator can make
//! each of them overflow. Two devices need not have the same ones: what they must share is in `meeting/limits.rs`.

/// Each must be at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caps {
    /// How many of a revoked key's enrollments get their markers in the commit. Maintenance adds the rest.
    pub markers_per_commit: usize,
    /// The same for one step of maintenance, which blocks commits and so is kept to a few milliseconds.
    pub markers_per_step: usize,
    /// How many cut-off items one step of maintenance takes out of the sums.
    pub retired_per_step: usize,
    /// How many cut-off spans every sum subtracts until then. Further ones are queued, and meanwhile their
    /// subtrees may not be agreed.
    pub retiring_spans: usize,
    /// How many of a key's enrollments after its first live one are searched for a chain that is agreed on.
    /// If none of those has one, the answer is refused.
    pub further_enrollments: usize,
    /// How many admins of one team an answer's basis lists one by one. With more, it lists the subtrees that
    /// it can do without.
    pub team_admins: usize,
    /// The write-ahead log's room for whole revocations, at most. Of further ones it keeps only the names.
    pub wal_bytes: usize,
    /// Its room for the names of those that do not fit. A region's allowance can enroll 4.6 MB of names.
    /// With more, the alarm is raised.
    pub name_bytes: usize,
    /// How many subtrees are remembered as full. Forgetting one only costs finding that out again.
    pub known_full: usize,
    /// How many subtrees one meeting leaves out one by one. With more, the busiest is left out as a whole.
    pub left_out: usize,
    /// How many of one sponsor's keys the first probes ask about. Where a subtree is left out, a survey asks about the rest.
    pub probes_per_sponsor: usize,
    /// How many facts one meeting sends out of turn, because they became accepted while it was under way.
    /// With more, the busiest subtree is left out.
    pub late_facts: usize,
    /// The size of the facts that a worker unpacks and checks at a time. Further ones go into the next batch.
    pub batch_bytes: usize,
    /// How many separate agreed spans a meeting keeps while it is under way. The busiest subtree loses some.
    pub agreed_spans: usize,
    /// The same in a meeting that is over.
    pub kept_spans: usize,
    /// How many meetings' agreements are kept. A device that meets four peers an hour keeps most of a day's.
    /// With more, the least needed is dropped.
    pub agreements: usize,
    /// The memory for those beyond that number whose witnesses are partial. A partial store takes a sixteenth of it.
    pub team_agreement_bytes: usize,
    /// The bytes of agreements in the note at rest, so that it takes one block. A killed app loses the others.
    pub note_bytes: usize,

    // Partial stores.
    /// How many keys an admin of less than the whole network can have towards the kept scopes, with those below it. With
    /// more, its whole subtree is kept. Peers must agree on it.
    pub kept_keys: usize,
    /// The same for any one admin, on a partial peer that does not offer the feature `KEEPS_NARROWLY`.
    pub kept_subtrees: usize,
    /// What the network's facts are taken to cost, in millions of bytes: those of the largest that it is built for.
    pub assumed_network_mb: usize,

    // Answers.
    /// The bytes of addresses in one kept agreement. Beyond them, the busiest subtree loses spans.
    pub kept_span_bytes: usize,
    /// How many records since a complete meeting the status searches for an enrollment. With more, it says stale.
    pub status_records: usize,
    /// With more admins in a team, a basis takes their subtrees whole if those are agreed.
    pub usual_admins: usize,
    /// How many of a key's enrollments, live or not, are listed. A witness with more is judged by one chain.
    pub enrollments_read: usize,
    /// How many of its enrollments a root reads to see if it has only one neighbour. With more, it has several.
    pub roots_enrollments: usize,
    /// A search for a roster with more steps is cached, and is not made for a peer.
    pub short_search: usize,
    /// How many versions one pass of that search holds: more than an allowance has. Lower ones take another pass.
    pub versions_per_pass: usize,
    /// How many new rosters a cached search takes in at once. Further versions are noted for a later pass.
    pub placed_rosters: usize,
    /// The revocation of a key with more enrollments as an admin ends every cached search.
    pub admin_enrollments: usize,
    /// How many of a team's signers are looked up one by one. For more, the list of revoked admins is read.
    pub signers_looked_up: usize,
    /// How many names a root's bulletin holds, and how many one child may take of a coordinator's, which holds
    /// twice as many. With more revoked keys, the top of a crowded subtree stands for it.
    pub bulletin_keys: usize,

    // Finding the difference.
    /// How many revoked keys are kept for announcements. The busiest subtree loses one, which meetings then find.
    pub recently_revoked: usize,
    /// Guessed revocations are not pushed if more than this would take their enrollments along.
    pub pushed_new_keys: usize,
    /// How many spans wait in one search. The busiest subtree loses one, which is taken up when all else is done. In a
    /// search of a full peer's markers, it waits for the next meeting.
    pub queued_spans: usize,
    /// A larger difference is divided into **slices** of about so many items. A cut wastes those under way.
    pub least_slice: u64,
    /// On a fast link they grow to this. A sketch shows about twice as many, and a larger difference is divided.
    pub sketched_slice: u64,
    /// Those of the last tier grow to this, on a guess. A slice whose guess fails is divided.
    pub guessed_slice: u64,
    /// From this difference on, a side guesses that the other lacks its latest facts.
    pub guessed_from: u64,
    /// A subtree with more children is divided by the first byte of their keys.
    pub divided_children: usize,
    /// How many cut-off subtrees a list for a peer skips. With more in the way, the span is divided.
    pub skipped_subtrees: usize,
    /// How many items a follower recounts in what it has just cut off. With more, the leader asks again.
    pub recounted_items: usize,
    /// How many cut-off spans keep their counts for that, four for each admin. The oldest is forgotten.
    pub former_counts: usize,
    /// With more items to move, the two devices' own teams are reconciled apart from the rest.
    pub own_teams_first_from: u64,
    /// How many spans that takes at most. Further ones wait with the rest.
    pub own_team_spans: usize,
    /// How many spans of a cut search the next meeting goes on from. The others are found again.
    pub resumed_spans: usize,
    /// For how many peers a cut search or survey is remembered. With the others it begins again.
    pub remembered_peers: usize,
    /// A span in which more markers of members differ is also probed.
    pub probed_from: u64,
    /// How many subtrees one meeting probes. The busiest loses one.
    pub probed_subtrees: usize,
    /// How many keys are probed in one subtree. The rest are left to the search or the survey.
    pub probes_per_subtree: usize,
    /// The same for one meeting, besides the first sponsor of each subtree. A peer has room for no more answers.
    pub probes_per_meeting: usize,
    /// A meeting that leaves more subtrees than this unsettled is reported as cut, not as partial.
    pub unsettled_named: usize,

    // Heads.
    /// With more items to move than a short meeting can carry, the two sides compare their heads first.
    pub heads_from: u64,
    /// They wait for the members and the own teams only until so many bytes of facts have crossed, since a thief can make
    /// those endless.
    pub ahead_of_heads_bytes: u64,
    /// How many heads and admins are read for a list of heads. They are shared down the tree, and a subtree that needs more
    /// is not listed. Answers about its teams then wait for the search.
    pub listed_heads: usize,
    /// How many such subtrees are named. With more, the busiest is named as a whole.
    pub unlisted_subtrees: usize,
    /// How many peers a partial device tells apart that have left heads uncompared. With more, the closest two count as one.
    pub uncompared_peers: usize,
    /// If two devices both keep more spans than this, they compare them in so many groups before they ask about any.
    pub compared_groups: usize,
    /// How many heads are compared by one fingerprint, and listed in one message.
    pub heads_per_page: usize,
    /// How many teams an agreement names whose heads have not arrived. With more, the pages with the most do not count.
    pub lacking_heads: usize,
    /// The last turn of a head within its subtree's even share, which is of a list of 2^(this + 1) heads. Pages with a later
    /// turn go last.
    pub last_turn_within_share: u64,
    /// A thief can make every page of its own differ by one head. So beyond their first bytes, the lists of later pages
    /// may take only this percentage of the bytes of facts that have crossed, until nothing else is left.
    pub first_list_bytes: u64,
    /// That percentage.
    pub list_bytes_percent: u64,
    /// If a sketch of the heads would need more cells, whole pages are listed.
    pub head_sketch_cells: usize,
    /// How many of the latest removals each side names with the first answers. Earlier ones cross with the heads or the search.
    pub named_removals: usize,

    // Moving facts.
    /// How many facts wait to be sent. Further requests are not served, and the peer asks again.
    pub queued_facts: usize,
    /// The memory of that queue. Beyond it, facts take turns by region and no longer by author.
    pub queued_bytes: usize,
    /// A set of what the peer is known to hold forgets its older half at this size, which is then sent again.
    pub remembered_items: usize,
    /// How many enrollments with one prefix of an id are tried. If that fails, the fact is sent again, whole.
    pub id_collisions: usize,
    /// Facts that are not committed, and the messages behind them. Beyond this, the meeting waits for the commit.
    pub held_bytes: usize,
    /// Pushed revocations in a row share a commit up to this size. Further ones get the next.
    pub pushed_bytes: usize,
    /// Unpacked facts that are not committed. Beyond this, unpacking waits.
    pub commit_bytes: usize,
    /// The same for the only meeting that is taking facts: four times the largest window.
    pub unpacked_bytes: usize,
    /// A late revocation of a key with more sponsors is sent without checking their subtrees.
    pub late_sponsors: usize,
    /// How many stretches of the log a meeting notes as shown. A key in a further one waits for the next meeting.
    pub shown_parts: usize,

    // The stream. What it leaves out is found by the search.
    /// A side that is so many items behind invites a stream.
    pub streamed_from: u64,
    /// That is only on a link that carries so many bytes in one window: 4 Mbit/s.
    pub streaming_window: usize,
    /// A span with more entries is divided by subtree before it is streamed. One turn passes no more either.
    pub streamed_slice: u64,
    /// With so many spans waiting, one that would have to be divided is left out.
    pub streamed_spans: usize,

    // Full subtrees.
    /// How many nearly full subtrees the status warns of. The narrowest are left out.
    pub watched_subtrees: usize,
    /// How many keys one probe of a survey asks about. Further ones go in the next.
    pub survey_keys: usize,
    /// How many markers are read for an account or a sample. A crowd with more is awaited as a whole.
    pub markers_read: usize,
    /// How many revoked keys are named for one subtree, or awaited by name. With more, it is awaited as a whole.
    /// A carrier names no more in its account of the keys below it either, and sends digests for the rest.
    pub named_keys: usize,
    /// Of how many teams of a full subtree rosters are sampled. The heads of four times as many are compared.
    pub sampled_admins: usize,
    /// How many declined facts of one kind are awaited. The busiest subtree loses one, or for revocations is awaited whole.
    /// Also how many causes the gap tells apart.
    pub awaited_facts: usize,
    /// How many rosters that the disk has lost or declined are awaited. Beyond that, the gap opens.
    pub unstored_rosters: usize,
    /// How many signers' highest rosters the second folder names, and how many lower ones. The busiest subtree loses names,
    /// and a loss of facts then opens the gap.
    pub named_rosters: usize,

    // Unattached revocations. One that has no room stays behind, which is limit D of the promises.
    /// The room for those of one signer. On a partial store, a root or a coordinator has half of her subtree's.
    pub unattached_per_signer: usize,
    /// The room for all. Each subtree has half of its sponsor's.
    pub unattached_in_network: usize,
    /// The room, and the part of an offer, that signers who are not known share.
    pub unattached_of_strangers: usize,
    /// How many of one group are offered first, or asked for in a meeting. Further ones go in pages.
    pub unattached_per_group: usize,
    /// The same for all groups, which share it down the tree.
    pub unattached_per_offer: usize,
    /// How many such pages are offered. A group may have half, and otherwise offers only its most needed.
    pub unattached_pages: usize,
    /// How many of a revoked key's oldest keys, and how many others, can be revoked after it. Further revocations are quiet.
    pub keys_of_fallen: usize,

    // Files.
    /// How much of the second copy is checked by one job of maintenance.
    pub copy_check_bytes: usize,
    /// The largest Bloom filter that a sorted table stores for a keyspace. A larger keyspace gets a temporary one.
    pub stored_filter_bytes: usize,
    /// How many revocations a commit appends to the second copy, in one batch that a start may have to read. With more, it
    /// writes the write-ahead log.
    pub copied_per_commit: usize,
}

impl Default for Caps {
    fn default() -> Self {
        Self {
            markers_per_commit: 8,
            markers_per_step: 64,
            retired_per_step: 1024,
            retiring_spans: 256,
            further_enrollments: 16,
            team_admins: 256,
            wal_bytes: 4 << 20,
            name_bytes: 6 << 20,
            known_full: 16,
            left_out: 60,
            probes_per_sponsor: 256,
            late_facts: 128,
            batch_bytes: 192 << 10,
            agreed_spans: 2048,
            kept_spans: 128,
            kept_keys: 512,
            kept_subtrees: 24,
            assumed_network_mb: 15_000,
            agreements: 64,
            team_agreement_bytes: 16 << 20,
            note_bytes: 4000,
            kept_span_bytes: 32 << 10,
            status_records: 4096,
            usual_admins: 12,
            enrollments_read: 256,
            roots_enrollments: 64,
            short_search: 64,
            versions_per_pass: 256 << 10,
            placed_rosters: 1024,
            admin_enrollments: 8,
            bulletin_keys: 4096,
            signers_looked_up: 256,
            recently_revoked: 256,
            pushed_new_keys: 256,
            queued_spans: 1024,
            least_slice: 256,
            sketched_slice: 640,
            guessed_slice: 2048,
            guessed_from: 32,
            divided_children: 256,
            skipped_subtrees: 256,
            recounted_items: 2048,
            former_counts: 32,
            own_teams_first_from: 384,
            own_team_spans: 256,
            resumed_spans: 16,
            remembered_peers: 64,
            probed_from: 128,
            probed_subtrees: 16,
            probes_per_subtree: 2048,
            probes_per_meeting: 4096,
            unsettled_named: 16,
            heads_from: 4096,
            ahead_of_heads_bytes: 128_000,
            listed_heads: 32_768,
            unlisted_subtrees: 32,
            uncompared_peers: 8,
            compared_groups: 32,
            heads_per_page: 128,
            lacking_heads: 256,
            last_turn_within_share: 14,
            first_list_bytes: 8 << 10,
            list_bytes_percent: 50,
            head_sketch_cells: 2048,
            named_removals: 48,
            queued_facts: 8192,
            queued_bytes: 6 << 20,
            remembered_items: 7168,
            id_collisions: 16,
            held_bytes: 2 << 20,
            pushed_bytes: 64 << 10,
            commit_bytes: 1 << 20,
            unpacked_bytes: 2304 << 10,
            late_sponsors: 64,
            shown_parts: 1024,
            streamed_from: 8192,
            streaming_window: 64 << 10,
            streamed_slice: 4096,
            streamed_spans: 2048,
            watched_subtrees: 32,
            survey_keys: 1024,
            markers_read: 4096,
            named_keys: 256,
            sampled_admins: 256,
            awaited_facts: 64,
            unstored_rosters: 8192,
            named_rosters: 32_768,
            unattached_per_signer: 256,
            unattached_in_network: 32_768,
            unattached_of_strangers: 1024,
            unattached_per_group: 512,
            unattached_per_offer: 4096,
            unattached_pages: 256,
            keys_of_fallen: 32,
            copy_check_bytes: 4 << 20,
            stored_filter_bytes: 192 << 10,
            copied_per_commit: 2048,
        }
    }
}
