(** The law of heads at work, and a wrong answer for each of its conditions that is dropped or weakened. *)

From Trust Require Import Network Heads.

Definition admins : facts := map Tree [admin_by_root; standby_by_root; tablet_by_standby; phone_by_admin].
Definition by_admin hash v keys := Tree (signs hash admin (Id 1) (Roster (north_roster v keys))).
Definition by_standby hash v keys := Tree (signs hash standby (Id 2) (Roster (north_roster v keys))).
Definition union A B := valid_part A ++ valid_part B.

Definition well_set A B later := incl A later /\ no_collision (later ++ B).
Definition covers_all A B later := forall a, lasting_admin A later north a -> covers_head A B (chain a) north.
(** The device lets the phone in, and would not with the witness's facts. *)
Definition wrong_yes B later := allowed later phone north /\ trusted (union later B) phone /\ ~ allowed (union later B) phone north.

#[local] Ltac check := unfold well_set, covers_all, wrong_yes, incl; run.

(** * The conditions can be met *)

(** The device has each admin's head, and lacks their history, which has a conflict. *)
Definition behind := by_admin 20 5 [phone] :: by_standby 21 3 [tablet] :: admins.
Definition witness := by_admin 22 4 [tablet; phone] :: by_standby 23 2 [] :: by_admin 24 2 [phone] :: behind.

Example heads_without_history :
  ~ agree_under_own_admins behind witness north 0 /\ in_force (union behind witness) north (north_roster 5 [phone]).
Proof.
  split; [run |]. apply (heads_are_enough_holds behind witness behind); try apply is_valid_union; check.
Qed.

(** Then the admin is revoked, and a roster comes from elsewhere. The standby's head is now in force on both. *)
Example heads_after_a_revocation (later := admin_revoked :: by_standby 25 1 [] :: behind) :
  allowed (union later witness) tablet north.
Proof.
  destruct (heads_are_enough_holds behind witness later (union later witness) north) as [_ yes];
    [check | check | apply is_valid_union | check ..|].
  apply (yes (north_roster 3 [tablet]) (grant_of tablet_by_standby (enrollment_of tablet Device north)) (tl tablets_ancestry));
    try run. apply (proj1 (A := ancestry behind tablets_ancestry) (B := unrevoked behind tablets_ancestry)).
  change (trusted_ancestry behind tablets_ancestry). run.
Qed.

(** The device has the standby's head only after the slots are agreed, and the witness gains a roster meanwhile. *)
Example heads_while_stores_grow (listing := by_admin 25 6 [] :: witness) (later := by_admin 25 6 [] :: behind) :
  in_force (union later witness) north (north_roster 6 []).
Proof.
  apply (heads_are_enough_while_stores_grow_holds admins witness listing later); try apply is_valid_union; try check.
  assert (listed : forall a, lasting_admin admins later north a -> unrevoked listing a /\ covers_head later listing (chain a) north) by run.
  intros a []%listed. exists later, listing. repeat split; auto using incl_refl. apply incl_tl, incl_refl.
Qed.

(** * Each condition is needed

    Each example meets all the conditions of [heads_are_enough] but one. *)

(** Below a conflict, the roster in force lies in the history. *)
Example a_conflict_at_the_top
  (A := by_standby 20 5 [] :: by_standby 21 5 [tablet] :: by_standby 22 1 [phone] :: admins) (B := by_standby 23 4 [] :: A) :
  well_set A B A /\ agree_on_admins A B A north /\ signer_was_shown A A north /\ covers_all A B A /\ wrong_yes B A.
Proof. check. Qed.

(** It is not enough to look for that conflict at the meeting: a revocation uncovers one. *)
Example a_conflict_that_is_uncovered_later
  (A := Tree (signs 24 2 TheCharter (Roster (north_roster 6 []))) ::
        by_standby 20 5 [] :: by_standby 21 5 [tablet] :: by_standby 22 1 [phone] :: admins)
  (B := by_standby 23 4 [] :: A) (later := Revocation (revokes 2 2 Itself) :: A) :
  well_set A B later /\ no_conflict_at_the_top A north /\ agree_on_admins A B later north /\
  signer_was_shown A later north /\ covers_all A B later /\ wrong_yes B later.
Proof. check. Qed.

(** The slots were agreed with another peer. The witness knows that the signer is revoked, and so lists no head of hers. *)
Example slots_from_another_meeting
  (A := by_standby 20 2 [phone] :: by_admin 21 1 [] :: admins) (other := A) (B := Revocation (sponsor_revokes 1 standby) :: A) :
  well_set A B A /\ no_conflict_at_the_top A north /\ agree_on_admins A other A north /\
  signer_was_shown A A north /\ covers_all A B A /\ wrong_yes B A.
Proof. check. Qed.

(** Without the slots, the device may not know of an admin at all. *)
Example an_unknown_admin
  (A := by_admin 20 1 [phone] :: map Tree [admin_by_root; phone_by_admin]) (B := by_standby 21 2 [] :: Tree standby_by_root :: A) :
  well_set A B A /\ no_conflict_at_the_top A north /\ signer_was_shown A A north /\ covers_all A B A /\ wrong_yes B A.
Proof. check. Qed.

(** The signer's enrollment came after the meeting, so the witness had no slot in which to tell of her revocation. *)
Example a_signer_that_was_not_shown
  (A := by_admin 20 1 [] :: map Tree [admin_by_root; phone_by_admin]) (B := Revocation (revokes standby standby Itself) :: A)
  (later := by_standby 21 2 [phone] :: Tree standby_by_root :: A) :
  well_set A B later /\ no_conflict_at_the_top later north /\ agree_on_admins A B later north /\
  covers_all A B later /\ wrong_yes B later.
Proof. check. Qed.

(** The witness has left one admin's heads out of its list, as it does in a subtree that is unlisted or full. *)
Example an_unlisted_admin (A := by_admin 20 1 [phone] :: admins) (B := by_standby 21 2 [] :: A) (listed := A) :
  well_set A B A /\ no_conflict_at_the_top A north /\ agree_on_admins A B A north /\ signer_was_shown A A north /\
  covers_all A listed A /\ wrong_yes B A.
Proof. check. Qed.

(** The device holds one list of a head that has two. *)
Example one_roster_for_each_head (A := by_standby 20 2 [phone] :: admins) (B := by_standby 21 2 [] :: A) :
  well_set A B A /\ no_conflict_at_the_top A north /\ agree_on_admins A B A north /\ signer_was_shown A A north /\
  (forall a, lasting_admin A A north a -> forall r, highest (signed_by B (chain a)) north r ->
     exists r', highest (signed_by B (chain a)) north r' /\ signed_by A (chain a) r') /\
  wrong_yes B A.
Proof. check. Qed.

(** The device has asked only for higher versions than its own, and the witness has another list of the same. *)
Example only_higher_versions (A := by_standby 20 2 [phone] :: admins) (B := by_standby 21 2 [] :: admins) :
  well_set A B A /\ no_conflict_at_the_top A north /\ agree_on_admins A B A north /\ signer_was_shown A A north /\
  (forall a, lasting_admin A A north a -> forall r, highest (signed_by B (chain a)) north r ->
     exists r', signed_by A (chain a) r' /\ team r' = north /\ version r <= version r') /\
  wrong_yes B A.
Proof. check. Qed.

(** The standby has a second chain, through root 2. Her head by that chain hides the one by the first, until root 2 is revoked. *)
Example heads_by_key_and_not_by_chain
  (A := Tree (signs 20 standby (Id 21) (Roster (north_roster 3 []))) :: Tree (signs 21 2 TheCharter (enrolling standby Admin north)) ::
        by_standby 22 1 [phone] :: admins)
  (B := by_standby 23 2 [] :: A) (later := Revocation (revokes 2 2 Itself) :: A) :
  well_set A B later /\ no_conflict_at_the_top later north /\ agree_on_admins A B later north /\ signer_was_shown A later north /\
  (forall t, live B t -> forall r, says t = Roster r ->
     exists t', live A t' /\ author t' = author t /\ exists r', says t' = Roster r' /\ (r = r' \/ version r < version r')) /\
  wrong_yes B later.
Proof. check. Qed.

(** The witness learns of the standby's revocation between the slots and its list, and does not tell of it. *)
Example a_list_ahead_of_a_revocation
  (A := by_standby 20 1 [phone] :: admins) (B := by_standby 21 2 [] :: A) (listing := Revocation (sponsor_revokes 1 standby) :: B) :
  well_set A B A /\ no_conflict_at_the_top A north /\ agree_on_admins A B A north /\ signer_was_shown A A north /\
  covers_all A listing A /\ wrong_yes B A /\ ~ allowed (union A listing) phone north.
Proof. check. Qed.

(** * Where the law stops *)

(** Heads give the roster in force, but not the conflicts below it. *)
Example heads_do_not_show_old_conflicts : ~ in_conflict behind north 2 /\ in_conflict (union behind witness) north 2.
Proof. run. Qed.

(** Nor do they give a denial, since a member's enrollment of the key as its subkey is no head. *)
Example a_denial_on_heads_may_not_last
  (A := by_standby 20 1 [tablet] :: admins) (B := Tree (signs 21 tablet (Id 4) (enrolling phone Subkey north)) :: A) :
  well_set A B A /\ no_conflict_at_the_top A north /\ agree_on_admins A B A north /\ signer_was_shown A A north /\
  covers_all A B A /\ trusted A phone /\ ~ allowed A phone north /\ allowed (union A B) phone north.
Proof. check. Qed.
