(** A small network for the examples, and a way to prove things of it by running the model. *)

From Trust Require Export Growth Compaction Agreement Meetings Containment.

#[export] Instance three_roots : Charter := {| roots := [0; 1; 2]; root_quorum := 2 |}.
#[export] Instance evaluated S : Evaluated S := evaluate S.

Ltac run := match goal with |- ?P => apply (proj1 (decide_true P)); vm_compute; reflexivity end.

#[export] Instance decide_no_collision S : Decide (no_collision S).
Proof.
  apply (decide_as (forall t, In (Tree t) S -> forall t', In (Tree t') S -> id t = id t' -> t = t') _).
  unfold no_collision. split; auto.
Defined.

#[export] Instance decide_all_valid S : Decide (all_valid S).
Proof. unfold all_valid. exact _. Defined.

Lemma is_valid_union A B : valid_union A B (valid_part A ++ valid_part B).
Proof.
  assert (part : forall S `{!Evaluated S} f, In f (valid_part S) <-> counts S f).
  { intros S ? [t | r]; unfold valid_part, counts;
      [rewrite (proj1 (in_both_kinds _ _)) | rewrite (proj2 (in_both_kinds _ _))]; rewrite listed;
      intuition auto using valid_is_held. }
  intros f. now rewrite in_app_iff, !part.
Qed.

Lemma is_quiet A B : has_told A B -> has_told B A -> nothing_is_new A B.
Proof.
  assert (quiet : forall X Y f, has_told X Y -> ~ is_news X Y f).
  { intros X Y [t | r] [lives marks]; [intros []; auto | intros (? & ? & [])]. apply marks; auto. now exists r. }
  intros ? ? next crossing. inversion crossing; eapply quiet; [| eassumption | | eassumption]; assumption.
Qed.

#[export] Instance decide_has_told A B : Decide (has_told A B).
Proof.
  apply (decide_as ((forall t, live A t -> In (Tree t) B) /\
                    forall r, holds A r -> enrolled A (target r) -> revoked B (target r)) _).
  split; intros [? marks]; split; auto; [intros k (r & ? & <-) | intros r ? ?; apply marks; [exists r |]]; auto.
Defined.

Definition admin := 3.
Definition standby := 4.
Definition tablet := 5.
Definition phone := 6.
Definition app := 7.
Definition north : path := [1].
Definition south : path := [2].

Definition unguarded := {| guardians := []; quorum := 0 |}.
Definition signs hash signer under body := {| id := hash; author := signer; via := under; says := body; signed := true |}.
Definition enrollment_of k role scope :=
  {| enrolled_key := k; enrolled_role := role; enrolled_scope := scope; enrolled_guard := unguarded |}.
Definition enrolling k role scope := Enrollment (enrollment_of k role scope).
Definition north_roster v keys := {| team := north; version := v; members := keys |}.
Definition consent_of k sponsor := {| giver := k; given_to := sponsor; guarded_by := unguarded |}.
Definition revokes signer k right := {| revoker := signer; target := k; by_right := right; revocation_signed := true |}.
Definition sponsor_revokes sponsor k := revokes sponsor k (BySponsor [consent_of k sponsor]).

(** The tablet has two sponsors, and the phone has only the admin. Version 3 of the roster is in conflict. *)
Definition admin_by_root := signs 1 0 TheCharter (enrolling admin Admin north).
Definition standby_by_root := signs 2 1 TheCharter (enrolling standby Admin north).
Definition tablet_by_admin := signs 3 admin (Id 1) (enrolling tablet Device north).
Definition tablet_by_standby := signs 4 standby (Id 2) (enrolling tablet Device north).
Definition phone_by_admin := signs 5 admin (Id 1) (enrolling phone Device north).
Definition app_by_tablet := signs 6 tablet (Id 4) (enrolling app Subkey north).
Definition version_1 := signs 7 standby (Id 2) (Roster (north_roster 1 [tablet])).
Definition version_2 := signs 8 admin (Id 1) (Roster (north_roster 2 [tablet; phone])).
Definition version_3 := signs 9 standby (Id 2) (Roster (north_roster 3 [phone])).
Definition other_version_3 := signs 10 standby (Id 2) (Roster (north_roster 3 [])).

Definition network : facts := map Tree
  [admin_by_root; standby_by_root; tablet_by_admin; tablet_by_standby; phone_by_admin; app_by_tablet;
   version_1; version_2; version_3; other_version_3].

Definition admin_revoked := Revocation (sponsor_revokes 0 admin).
Definition after_theft : facts := admin_revoked :: network.

Definition tablets_ancestry :=
  [grant_of tablet_by_standby (enrollment_of tablet Device north);
   grant_of standby_by_root (enrollment_of standby Admin north); root_grant 1].
Definition apps_grant := grant_of app_by_tablet (enrollment_of app Subkey north).
