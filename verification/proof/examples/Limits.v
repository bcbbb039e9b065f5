(** Where a law would be false if it said more. Each is a counterexample to a wider reading of the text. *)

From Trust Require Import Network.

Definition phone_revoked := sponsor_revokes admin phone.

(** Accepted is not enough for verdict 1: the revocation of a key with no live enrollment does not travel. *)
Example a_revocation_stays_behind (S := Revocation phone_revoked :: after_theft) :
  accepted_facts S (accepted S) /\ revoked S phone /\ ~ revoked (accepted S) phone.
Proof. split; [apply accepted_is_right | run]. Qed.

(** So a meeting, too, can end with a key that only one side knows to be revoked. *)
Example a_meeting_ends_without_it (A := Revocation phone_revoked :: after_theft) (B := after_theft) :
  all_valid A /\ all_valid B /\ nothing_is_new A B /\ revoked (A ++ B) phone /\ ~ revoked B phone.
Proof. split; [run | split; [run | split; [apply is_quiet |]; run]]. Qed.

(** Agreement is not enough for the union of *all* facts: one side's pending roster may be valid there. *)
Example a_pending_roster_wakes_in_the_union
  (A := [Tree (signs 11 admin (Id 1) (Roster (north_roster 1 [])))]) (B := [Tree admin_by_root]) :
  no_collision (A ++ B) /\ no_roster A north /\ no_roster B north /\ ~ no_roster (A ++ B) north.
Proof. run. Qed.

(** Agreement is enough for a yes, but not for a no. The peer's enrollment is by an admin of another scope. *)
Example a_denial_may_not_last
  (A := map Tree [standby_by_root; tablet_by_standby; app_by_tablet; signs 11 0 TheCharter (enrolling 8 Admin south);
                  signs 12 1 TheCharter (Roster (north_roster 1 [app]))])
  (B := Tree (signs 13 8 (Id 11) (enrolling app Device south)) :: A) :
  no_collision (A ++ B) /\ all_valid A /\ all_valid B /\ agree_under_own_admins A B north 0 /\
  trusted A app /\ ~ allowed A app north /\ allowed (A ++ B) app north.
Proof. run. Qed.

(** A meeting can end with more than the union of the facts that were valid when it began. *)
Example a_pending_fact_wakes_in_a_meeting
  (A := [Tree phone_by_admin]) (B := [Tree admin_by_root]) (A' := B ++ A) (B' := A ++ B) :
  clos_refl_trans_n1 _ swap (A, B) (A', B') /\ nothing_is_new A' B' /\
  trusted A' phone /\ ~ trusted (valid_part A ++ valid_part B) phone.
Proof.
  split; [| split; [apply is_quiet |]; run]. eright; [apply swap_right; run |]. eright; [apply swap_left; run | left].
Qed.

(** The condition on ids is needed: a second enrollment with the same id would bring a cut-off fact back. *)
Example a_collision_undoes_a_revocation
  (S := Revocation (revokes 0 0 Itself) :: network) (more := Tree (signs 1 1 TheCharter (enrolling admin Admin north)) :: S) :
  cut_off S phone_by_admin /\ live more phone_by_admin.
Proof. run. Qed.
