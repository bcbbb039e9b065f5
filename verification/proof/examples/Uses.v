(** The laws are not empty: each one's conditions are met here, in a case where its conclusion says something. *)

From Trust Require Import Network.

(** * The rules say yes as well as no *)

Example before_the_theft :
  trusted network phone /\ in_conflict network north 3 /\ in_force network north (north_roster 2 [tablet; phone]) /\
  allowed network phone north /\ allowed network app north /\ ~ allowed network admin north /\ no_roster network south.
Proof. run. Qed.

Example after_the_theft :
  revoked after_theft admin /\ cut_off after_theft phone_by_admin /\ ~ trusted after_theft phone /\
  trusted after_theft tablet /\ in_force after_theft north (north_roster 1 [tablet]).
Proof. run. Qed.

Definition guarded_phone := {| giver := phone; given_to := admin; guarded_by := {| guardians := [4; 5; 8]; quorum := 2 |} |}.

Example who_may_revoke :
  proved (revokes phone phone Itself) /\
  proved (revokes 0 phone (BySponsor [consent_of phone admin; consent_of admin 0])) /\
  proved (revokes 4 phone (ByGuardians guarded_phone [5])) /\ proved (revokes 9 phone (ByGuardians guarded_phone [4; 5])) /\
  proved (revokes 1 0 (ByRoots [2])).
Proof. run. Qed.

Example who_may_not :
  ~ proved (revokes admin phone Itself) /\ ~ proved (revokes 0 phone (BySponsor [consent_of phone admin])) /\
  ~ proved (sponsor_revokes admin 0) /\ ~ proved (revokes 4 phone (ByGuardians guarded_phone [])) /\
  ~ proved (revokes 4 phone (ByGuardians guarded_phone [4])) /\ ~ proved (revokes 1 0 (ByRoots [])).
Proof. run. Qed.

(** * Each law at work *)

Example in_reverse : in_force (rev after_theft) north (north_roster 1 [tablet]).
Proof.
  destruct (order_free_holds after_theft (rev after_theft) (in_rev _)) as [[same _] _]. apply same, after_the_theft.
Qed.

Example never_back more : incl after_theft more -> no_collision more -> ~ live more phone_by_admin.
Proof. intros grown distinct. apply (final_holds after_theft more grown); auto. apply after_the_theft. Qed.

Example the_network_has_no_collision : no_collision after_theft.
Proof. run. Qed.

Example alone : revoked [admin_revoked] admin.
Proof. apply (one_fact_is_enough_holds (sponsor_revokes 0 admin)); run. Qed.

Example fewer_facts_travel : length (accepted after_theft) = 8 /\ same_verdicts after_theft (accepted after_theft).
Proof. split; [run | apply accepted_is_enough_holds, accepted_is_right]. Qed.

Definition phone_revoked := sponsor_revokes admin phone.

Example a_notice_travels (notice := signs 11 standby (Id 2) (Notice phone_revoked)) (S := Tree notice :: after_theft) :
  ~ enrolled S phone /\ revoked (accepted S) phone.
Proof.
  split; [run |]. apply (live_notice_carries_its_revocation_holds S _ notice phone_revoked (accepted_is_right S)); run.
Qed.

(** A notice is dropped, and its revocation still keeps the phone from coming back under another sponsor. *)
Example compaction_keeps_the_phone_out
  (S := Tree (signs 11 admin (Id 1) (Notice phone_revoked)) :: after_theft)
  (more := map Tree [standby_by_root; signs 12 standby (Id 2) (enrolling phone Device north)]) :
  length S = 12 /\ length (compacted S) = 9 /\ enrolled (compacted S ++ more) phone /\ revoked (compacted S ++ more) phone.
Proof.
  do 3 (split; [run |]).
  apply (compaction_is_safe_holds S (compacted S) more); [run | apply compacted_is_right | run].
Qed.

(** Any facts at all may follow, here one whose enrollment was dropped. *)
Example compaction_and_a_stray_fact (more := [Tree (signs 11 phone (Id 5) (enrolling 8 Subkey north))]) :
  ~ all_valid more /\ all_the_same_verdicts (after_theft ++ more) (compacted after_theft ++ more).
Proof.
  split; [run |]. apply compaction_is_safe_holds; [run | apply compacted_is_right].
Qed.

(** A notice comes alone, and the enrollment that it was signed under is gone. It stays pending, and still revokes. *)
Example a_notice_finds_its_chain_dropped
  (more := [Tree (signs 11 phone (Id 5) (Notice (sponsor_revokes standby tablet)))]) (C := compacted after_theft) :
  ~ all_valid (C ++ more) /\ trusted C tablet /\ revoked (C ++ more) tablet.
Proof. run. Qed.

(** The revocation cannot cross until the enrollment has crossed the other way. *)
Example a_meeting (A := [admin_revoked]) (B := map Tree [admin_by_root; phone_by_admin]) :
  trusted B phone /\ same_verdicts (admin_revoked :: B) (A ++ B) /\ ~ trusted (admin_revoked :: B) phone.
Proof.
  split; [run | split; [| run]].
  apply (meetings_reach_the_union_holds A B (Tree admin_by_root :: A)); try run; [| apply is_quiet; run].
  eright; [apply swap_right; run |]. eright; [apply swap_left; run | left].
Qed.

Example a_meeting_with_a_pending_fact (A := Tree phone_by_admin :: accepted after_theft) (B := [Tree (signs 11 9 (Id 12) OtherKind)] ++ A) :
  ~ all_valid B /\ same_verdicts B (valid_part A ++ valid_part B).
Proof. split; [run |]. apply (ended_meetings_agree_holds A B); [run | apply is_quiet; run | apply is_valid_union]. Qed.

(** The peer knows that the phone is revoked, and has an older roster too. The app is allowed all the same. *)
Definition peer := Revocation phone_revoked :: Tree (signs 11 0 TheCharter (Roster (north_roster 0 []))) :: network.

Example a_yes_before_the_meeting_is_complete (U := valid_part network ++ valid_part peer) :
  allowed U app north /\ allowed network phone north /\ ~ allowed U phone north.
Proof.
  split; [| run]. destruct (agreement_is_enough_holds network peer U) as (_ & _ & _ & yes); [run | apply is_valid_union |].
  apply (yes north (north_roster 2 [tablet; phone]) apps_grant tablets_ancestry); try run.
  apply own_admins_are_enough_holds. run.
Qed.

Example by_the_slots_of_the_text : agree_down network peer tablets_ancestry.
Proof.
  apply slots_of_the_text_are_enough_holds; [run |].
  assert (same : forall t, live network t -> live peer t) by run.
  assert (one_more : forall t, live peer t -> live network t \/ id t = 11 /\ says t = Roster (north_roster 0 [])) by run.
  assert (forall t k, enrolls t k (fun _ => True) -> live network t <-> live peer t).
  { intros t k names. split; auto. intros [| [_ kind]]%one_more; auto. unfold enrolls in names. now rewrite kind in names. }
  cbn [same_slots chain map tablets_ancestry]. do 3 (split; [eauto | split; [run |]]). exact I.
Qed.

Example no_agreement_where_it_matters :
  ~ agree_down network (Revocation (sponsor_revokes standby tablet) :: network) tablets_ancestry /\
  ~ agree_under_own_admins network peer north 0 /\ ~ agree_under_own_admins network after_theft north 2.
Proof. run. Qed.

(** The admin's thief revokes the phone, and cannot touch the standby. *)
Example a_theft (after := Revocation phone_revoked :: network) : ~ trusted after phone /\ trusted after standby.
Proof.
  split; [run |].
  pose (given := [consent_of admin 0; consent_of standby 1; consent_of tablet admin; consent_of phone admin]).
  destruct (contained_holds (eq admin) (fun c => In c given) network after) as [_ safe]; [apply incl_tl, incl_refl | |].
  - intros r held. right. replace r with phone_revoked by (revert r held; run). repeat constructor; simpl; tauto.
  - apply (safe (grant_of standby_by_root (enrollment_of standby Admin north)) [root_grant 1]); [run |].
    assert (below : forall k, leads_to_thief (eq admin) (fun c => In c given) k -> In k [admin; tablet; phone]).
    { induction 1 as [? <- | c held _ _ above]; [now left | revert c held above; run]. }
    intros k on_chain [led%below | [(_ & c & held & _ & _ & _ & _ & _ & _ & some) | (root & keys & distinct & others & thief & two & _)]].
    + revert k on_chain led. run.
    + revert c held some. run.
    + destruct keys as [| k' keys]; [easy |]. apply Forall_inv in thief as <-.
      specialize (others admin (or_introl eq_refl)). clear root two. revert k on_chain others. run.
Qed.
