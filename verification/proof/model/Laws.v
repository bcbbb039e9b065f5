(** The laws of docs/trust.md, in the words of Rules.v. For each [law] here, scripts/prove demands a theorem
    [<its name>_holds], for every charter, that rests on no axiom. *)

From Trust Require Export Rules.
From Coq Require Export Relations.

Definition law := Prop.

Section Laws.
Context `{Charter}.

(** The one thing assumed of the hash, and only by the laws that name it. *)
Definition no_collision (S : facts) : Prop :=
  forall t t', In (Tree t) S -> In (Tree t') S -> id t = id t' -> t = t'.

(** No fact is pending: each has its chain with it. *)
Definition all_valid (S : facts) : Prop := forall f, In f S -> valid S f.
(** A valid fact, or the revocation in any notice. *)
Definition counts (S : facts) (f : fact) : Prop := match f with Tree _ => valid S f | Revocation r => holds S r end.
Definition valid_union (A B U : facts) : Prop := forall f, In f U <-> counts A f \/ counts B f.

(** Verdicts 2 to 5, and verdict 1 for the roots and the keys that have a live enrollment. *)
Record same_verdicts (A B : facts) : Prop := {
  same_revoked : forall k, enrolled A k -> revoked A k <-> revoked B k;
  same_live : forall t, live A t <-> live B t;
  same_trusted : forall k, trusted A k <-> trusted B k;
  same_conflicts : forall tm v, in_conflict A tm v <-> in_conflict B tm v;
  same_rosters : forall tm r, in_force A tm r <-> in_force B tm r;
  same_allowed : forall k tm, allowed A k tm <-> allowed B k tm }.

(** Those, and verdict 1 for every key. *)
Definition all_the_same_verdicts (A B : facts) : Prop :=
  same_verdicts A B /\ forall k, revoked A k <-> revoked B k.

(** * Two things that the text takes for granted *)

Definition one_roster_is_in_force : law := forall S tm r r', in_force S tm r -> in_force S tm r' -> r = r'.

Definition only_valid_facts_count : law := forall S V, (forall f, In f V <-> counts S f) -> all_the_same_verdicts S V.

(** * Order-free *)

Definition order_free : law := forall A B, (forall f, In f A <-> In f B) ->
  all_the_same_verdicts A B /\ (forall f, valid A f <-> valid B f) /\ (forall t, cut_off A t <-> cut_off B t).

(** * Final *)

Definition final : law := forall S more, incl S more ->
  (forall f, valid S f -> valid more f) /\
  (forall k, revoked S k -> revoked more k /\ ~ trusted more k) /\
  (no_collision more -> forall t, cut_off S t -> cut_off more t /\ ~ live more t).

(** * One fact is enough, and a live notice carries its revocation *)

Definition one_fact_is_enough : law := forall r S, proved r -> In (Revocation r) S -> revoked S (target r).

Definition one_notice_is_enough : law := forall t r S, carries t r -> In (Tree t) S -> revoked S (target r).

Definition live_notice_carries_its_revocation : law := forall S X t r,
  accepted_facts S X -> live S t -> says t = Notice r -> revoked X (target r).

(** * Accepted is enough *)

Definition accepted_is_enough : law := forall S X, accepted_facts S X -> same_verdicts S X.

(** * Compaction is safe *)

(** Any of the cut-off facts may go. Nothing is made up, and every revoked key keeps a revocation. *)
Definition compaction (S C : facts) : Prop :=
  (forall t, In (Tree t) S -> In (Tree t) C \/ cut_off S t) /\
  (forall t, In (Tree t) C -> In (Tree t) S) /\
  (forall r, valid C (Revocation r) -> holds S r) /\
  (forall k, revoked S k -> revoked C k).

(** [more] may be empty, and need not bring its chains. *)
Definition compaction_is_safe : law := forall S C more, no_collision (S ++ more) -> compaction S C ->
  all_the_same_verdicts (S ++ more) (C ++ more).

(** * Meetings end *)

Definition nothing_is_new (A B : facts) : Prop := forall next, ~ swap (A, B) next.

(** No sequence of swaps goes on for ever. *)
Definition meetings_end : law := well_founded (fun after before => swap before after).

Definition meetings_reach_the_union : law := forall A B A' B',
  no_collision (A ++ B) -> all_valid A -> all_valid B ->
  clos_refl_trans_n1 _ swap (A, B) (A', B') -> nothing_is_new A' B' ->
  same_verdicts A' (A ++ B) /\ same_verdicts B' (A ++ B).

(** With pending facts too, both sides end with the verdicts of all that is valid by then. *)
Definition ended_meetings_agree : law := forall A B U,
  no_collision (A ++ B) -> nothing_is_new A B -> valid_union A B U -> same_verdicts A U /\ same_verdicts B U.

(** * Agreement is enough

    [A] answers, and [B] is its peer. One line for each answer in the table "What an answer rests on". That table
    also asks for the slots of the team's admins, which only the last law here needs. *)

Definition agreement_is_enough : law := forall A B U, no_collision (A ++ B) -> valid_union A B U ->
  (forall g above, trusted_ancestry A (g :: above) -> agree_down A B (g :: above) -> trusted U (holder g)) /\
  (forall tm r, in_force A tm r -> agree_on_rosters A B tm (version r) -> in_force U tm r) /\
  (forall tm, no_roster A tm -> agree_on_rosters A B tm 0 -> no_roster U tm) /\
  (forall tm r g above, in_force A tm r -> trusted_ancestry A (g :: above) -> lets_in r g above ->
     agree_on_rosters A B tm (version r) -> agree_down A B (g :: above) -> allowed U (holder g) tm).

(** That law has the library's slots. Agreement on those of the text gives agreement on them. *)
Definition slots_of_the_text_are_enough : law := forall A B a,
  no_collision (A ++ B) -> same_slots A B (chain a) -> agree_down A B a.

(** And it speaks of every yes. *)
Definition every_yes_rests_on_an_ancestry : law := forall S k,
  (trusted S k <-> exists g above, trusted_ancestry S (g :: above) /\ holder g = k) /\
  (forall tm, allowed S k tm <->
     exists r g above, in_force S tm r /\ trusted_ancestry S (g :: above) /\ lets_in r g above /\ holder g = k).

(** What the library compares shows that the peer has no other roster, "whoever signed" it. *)
Definition own_admins_are_enough : law := forall A B tm lowest,
  agree_under_own_admins A B tm lowest -> agree_on_rosters A B tm lowest.

(** * Heads are enough

    [A] meets [B], and answers when its facts have grown to [later], by any revocations and arrivals or by none. *)

Definition answers_as_the_union (later U : facts) (tm : path) : Prop := forall r, in_force later tm r <-> in_force U tm r.

Definition heads_are_enough : law := forall A B later U tm,
  incl A later -> no_collision (later ++ B) -> valid_union later B U ->
  no_conflict_at_the_top later tm -> agree_on_admins A B later tm -> signer_was_shown A later tm ->
  (forall a, lasting_admin A later tm a -> covers_head A B (chain a) tm) ->
  answers_as_the_union later U tm /\
  (forall r g above, in_force later tm r -> lets_in r g above ->
     ancestry A (g :: above) -> unrevoked later (g :: above) -> agree_down A B (g :: above) -> allowed U (holder g) tm).

(** Both stores may grow during the meeting. [B] is then the witness at link-up, and [agreeing] is the witness when it
    agrees on the slots. Each head may be listed at another moment, and checked at yet another. The witness must have told
    of the revocations that took heads out of its list, so that it lists every admin who lasts. *)
Definition heads_are_enough_while_stores_grow : law := forall A B agreeing later U tm,
  incl A later -> incl B agreeing -> no_collision (later ++ B) -> valid_union later B U ->
  no_conflict_at_the_top later tm -> agree_on_admins A agreeing later tm -> signer_was_shown A later tm ->
  (forall a, lasting_admin A later tm a -> exists checking listing,
     incl checking later /\ incl B listing /\ unrevoked listing a /\
     (covers_head checking listing (chain a) tm \/ has_rosters_that_matter checking B later (chain a) tm)) ->
  answers_as_the_union later U tm.

(** * Contained

    [stolen] has every key that the thief can sign with. [given] has the consents that any other key has signed. *)

Section Theft.
Variables (stolen : key -> Prop) (given : consent -> Prop).

(** The one thing assumed of signatures: the thief can make no other key's, and can only copy its consents. *)
Definition by_thief (r : revocation) : Prop :=
  let can_show c := stolen (giver c) \/ given c in
  stolen (revoker r) /\
  match by_right r with
  | Itself => True
  | BySponsor consents => Forall can_show consents
  | ByGuardians own cosigners => can_show own /\ Forall stolen cosigners
  | ByRoots cosigners => Forall stolen cosigners
  end.

Inductive leads_to_thief : key -> Prop :=
  | is_stolen k : stolen k -> leads_to_thief k
  | has_consented c : given c -> ~ is_root (giver c) -> leads_to_thief (given_to c) -> leads_to_thief (giver c).

Definition stolen_quorum (g : guard) : Prop :=
  exists keys, NoDup keys /\ incl keys (guardians g) /\ Forall stolen keys /\ length keys = quorum g /\ 1 <= quorum g.

Definition exposed (k : key) : Prop :=
  leads_to_thief k \/
  ~ is_root k /\ (exists c, given c /\ giver c = k /\ stolen_quorum (guarded_by c)) \/
  is_root k /\ stolen_quorum (other_roots k).
End Theft.

Definition contained : law := forall stolen given S after, incl S after ->
  (forall r, holds after r -> holds S r \/ by_thief stolen given r) ->
  (forall k, revoked after k -> revoked S k \/ exposed stolen given k) /\
  (forall g above, trusted_ancestry S (g :: above) ->
     (forall k, In k (chain (g :: above)) -> ~ exposed stolen given k) -> trusted after (holder g)).

End Laws.
