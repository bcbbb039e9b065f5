(** Makes the rules run. Each program here has a rule of Rules.v as its type, so Coq checks that it decides just
    that rule, and there is no second model to read. *)

From Trust Require Export Laws Decide.
From Coq Require Import Lia.

#[local] Ltac by_fields := intros x y; decide equality; apply equal.
#[export] Instance role_equality : Equality role. Proof. by_fields. Defined.
#[export] Instance guard_equality : Equality guard. Proof. by_fields. Defined.
#[export] Instance consent_equality : Equality consent. Proof. by_fields. Defined.
#[export] Instance right_equality : Equality right_to_revoke. Proof. by_fields. Defined.
#[export] Instance revocation_equality : Equality revocation. Proof. by_fields. Defined.
#[export] Instance enrollment_equality : Equality enrollment. Proof. by_fields. Defined.
#[export] Instance roster_equality : Equality roster. Proof. by_fields. Defined.
#[export] Instance body_equality : Equality body. Proof. by_fields. Defined.
#[export] Instance reference_equality : Equality reference. Proof. by_fields. Defined.
#[export] Instance grant_equality : Equality grant. Proof. by_fields. Defined.
#[export] Instance tree_fact_equality : Equality tree_fact.
Proof.
  intros x y. destruct (equal (id x) (id y)); [| right; congruence]. decide equality; apply equal.
Defined.
#[export] Instance fact_equality : Equality fact. Proof. by_fields. Defined.

#[local] Ltac none := apply listed_none; easy.
#[local] Ltac one x := apply (listed_one x); split; congruence.

#[export] Instance listed_tree_facts S : Listed (fun t => In (Tree t) S).
Proof.
  unshelve eapply (listed_as (fun t => exists f, In f S /\ f = Tree t)).
  - apply (listed_exists _). intros [t | r]; [one t | none].
  - split; [now intros (? & ? & ->) | eauto].
Defined.

#[export] Instance listed_revocations S : Listed (fun r => In (Revocation r) S).
Proof.
  unshelve eapply (listed_as (fun r => exists f, In f S /\ f = Revocation r)).
  - apply (listed_exists _). intros [t | r]; [none | one r].
  - split; [now intros (? & ? & ->) | eauto].
Defined.

#[export] Instance listed_enrollment b : Listed (fun e => b = Enrollment e).
Proof. destruct b as [e | | |]; [one e | none ..]. Defined.
#[export] Instance listed_roster b : Listed (fun r => b = Roster r).
Proof. destruct b as [| r | |]; [none | one r | none ..]. Defined.
#[export] Instance listed_notice b : Listed (fun r => b = Notice r).
Proof. destruct b as [| | r |]; [none | none | one r | none]. Defined.

Section Run.
Context `{Charter}.

(** * Validity *)

#[export] Instance decide_leads_up from consents to : Decide (leads_up from consents to).
Proof. revert from. induction consents; simpl; unfold is_root; exact _. Defined.

#[export] Instance decide_proved r : Decide (proved r).
Proof. unfold proved, is_path, is_quorum, well_formed, ascending, is_root, incl. destruct (by_right r); exact _. Defined.

#[export] Instance decide_permitted a t : Decide (permitted a t).
Proof.
  unfold permitted, may_enroll, within, well_formed, ascending, is_root. destruct a; [| destruct (says t)]; exact _.
Defined.

Definition children (S : facts) (a : list grant) : list (list grant) :=
  flat_map (fun f => match f with
                     | Tree t => match says t with
                                 | Enrollment e => if decide (permitted a t) then [grant_of t e :: a] else []
                                 | _ => []
                                 end
                     | _ => []
                     end) S.

Lemma in_children S a b : In b (children S a) <->
  exists t e, In (Tree t) S /\ permitted a t /\ says t = Enrollment e /\ b = grant_of t e :: a.
Proof.
  unfold children. rewrite in_flat_map. split.
  - intros ([t |] & held & child); [| easy]. destruct (says t) as [e | | |] eqn:kind; try easy.
    destruct (decide _) eqn:allowed; [| easy]. rewrite decide_true in allowed. destruct child as [<- | []]. eauto 6.
  - intros (t & e & held & allowed & kind & ->). exists (Tree t). rewrite kind, (proj2 (decide_true _) allowed).
    simpl. auto.
Qed.

Fixpoint ancestries (S : facts) (depth : nat) : list (list grant) :=
  map (fun k => [root_grant k]) roots ++
  match depth with 0 => [] | Datatypes.S less => flat_map (children S) (ancestries S less) end.

Lemma ancestries_are_sound S depth a : In a (ancestries S depth) -> ancestry S a.
Proof.
  revert a. induction depth; simpl; intros a [(k & <- & ?)%in_map_iff | below]%in_app_or; try easy; try now constructor.
  apply in_flat_map in below as (above & ? & (t & e & ? & ? & ? & ->)%in_children). constructor; auto.
Qed.

Lemma ancestries_are_complete S a : ancestry S a -> forall depth, length a <= depth + 1 -> In a (ancestries S depth).
Proof.
  induction 1 as [k | a t e ? above ? allowed]; intros depth short.
  - destruct depth; apply in_or_app; left; apply in_map_iff; eauto.
  - destruct depth; [destruct a; [easy | simpl in short; lia] |]. apply in_or_app. right. apply in_flat_map.
    exists a. split; [apply above; simpl in short; lia | apply in_children; eauto 6].
Qed.

Lemma ancestries_are_short S a : ancestry S a -> length a <= 8 + 1.
Proof.
  destruct 1 as [| [| g a] t e _ _ allowed kind]; simpl; try lia. unfold permitted in allowed. rewrite kind in allowed.
  simpl in allowed. lia.
Qed.

Definition list_ancestries S : Listed (ancestry S).
Proof.
  exists (ancestries S 8). split; [apply ancestries_are_sound |].
  intros. apply ancestries_are_complete; eauto using ancestries_are_short.
Defined.

(** * What is worked out once for a set *)

Class Evaluated (S : facts) := {
  listed_ancestry : Listed (ancestry S);
  listed_holds : Listed (holds S);
  listed_live : Listed (live S) }.

Definition evaluate (S : facts) : Evaluated S.
Proof.
  pose proof (list_ancestries S) as ancestries.
  assert (held : Listed (holds S)) by (unfold holds, carries; apply listed_or; [unfold valid |]; exact _).
  refine {| listed_ancestry := ancestries; listed_holds := held |}.
  unshelve eapply (listed_as (fun t => exists a, (ancestry S a /\ unrevoked S a) /\ In (Tree t) S /\ permitted a t)).
  - unfold unrevoked, revoked. exact _.
  - unfold live, under. split; intros (a & ?); exists a; tauto.
Defined.

#[export] Existing Instances listed_ancestry listed_holds listed_live.

(** * Verdicts *)

Section Verdicts.
Context (S : facts) `{!Evaluated S}.

#[export] Instance decide_valid f : Decide (valid S f).
Proof. destruct f; unfold valid, under; exact _. Defined.
#[export] Instance decide_holds r : Decide (holds S r) := decide_listed _ _ r.
#[export] Instance decide_revoked k : Decide (revoked S k).
Proof. unfold revoked. exact _. Defined.
#[export] Instance decide_unrevoked a : Decide (unrevoked S a).
Proof. unfold unrevoked. exact _. Defined.
#[export] Instance decide_live t : Decide (live S t) := decide_listed _ _ t.

#[export] Instance decide_cut_off t : Decide (cut_off S t).
Proof.
  apply (decide_as (exists a, ancestry S a /\ In (Tree t) S /\ permitted a t /\ ~ unrevoked S a) _).
  unfold cut_off, under. split; intros (a & ?); exists a; tauto.
Defined.

#[export] Instance decide_enrolls t k P `{forall role, Decide (P role)} : Decide (enrolls t k P).
Proof. unfold enrolls. destruct (says t); exact _. Defined.
#[export] Instance decide_enrolled k : Decide (enrolled S k).
Proof. unfold enrolled, is_root. exact _. Defined.
#[export] Instance decide_trusted k : Decide (trusted S k).
Proof. unfold trusted. exact _. Defined.

#[export] Instance listed_live_roster : Listed (live_roster S).
Proof. unfold live_roster. exact _. Defined.
#[export] Instance decide_in_conflict tm v : Decide (in_conflict S tm v).
Proof. unfold in_conflict. exact _. Defined.
#[export] Instance listed_in_force tm : Listed (in_force S tm).
Proof. unfold in_force. exact _. Defined.
#[export] Instance decide_in_force tm r : Decide (in_force S tm r) := decide_listed _ _ r.
#[export] Instance decide_no_roster tm : Decide (no_roster S tm).
Proof. unfold no_roster, not. exact _. Defined.
#[export] Instance decide_allowed k tm : Decide (allowed S k tm).
Proof. unfold allowed, is_root. exact _. Defined.

#[export] Instance listed_live_ancestry : Listed (live_ancestry S).
Proof. unfold live_ancestry. exact _. Defined.
#[export] Instance decide_live_ancestry a : Decide (live_ancestry S a) := decide_listed _ _ a.
#[export] Instance listed_trusted_ancestry : Listed (trusted_ancestry S).
Proof. unfold trusted_ancestry. exact _. Defined.
#[export] Instance decide_trusted_ancestry a : Decide (trusted_ancestry S a) := decide_listed _ _ a.

Definition accepted : facts :=
  map Tree (listing (live S)) ++ map Revocation (listing (fun r => holds S r /\ enrolled S (target r))).

Definition compacted : facts :=
  map Tree (listing (fun t => In (Tree t) S /\ ~ cut_off S t)) ++ map Revocation (listing (holds S)).

Definition valid_part : facts :=
  map Tree (listing (fun t => In (Tree t) S /\ valid S (Tree t))) ++ map Revocation (listing (holds S)).
End Verdicts.

(** * Two devices *)

#[export] Instance decide_has_slots_of A B `{!Evaluated A, !Evaluated B} chosen
  `{forall g above, Decide (chosen g above)} : Decide (has_slots_of A B chosen).
Proof. apply (decide_forall _). intros []; exact _. Defined.

#[export] Instance decide_has_rosters_of A B `{!Evaluated A, !Evaluated B} signer tm lowest :
  Decide (has_rosters_of A B signer tm lowest).
Proof.
  assert (forall t, Decide (is_roster_of tm lowest t)) by (intros t; unfold is_roster_of; destruct (says t); exact _).
  unfold has_rosters_of. exact _.
Defined.

#[export] Instance decide_is_news A B `{!Evaluated A, !Evaluated B} f : Decide (is_news A B f).
Proof. destruct f; unfold is_news; exact _. Defined.

Section Agreement.
Context (A B : facts) `{!Evaluated A, !Evaluated B}.

#[export] Instance decide_agree_down a : Decide (agree_down A B a).
Proof. induction a; simpl; unfold agree_on_slots; exact _. Defined.

#[export] Instance decide_agree_under_own_admins tm lowest : Decide (agree_under_own_admins A B tm lowest).
Proof.
  assert (forall a, Decide (admin_of tm a)) by (intros []; unfold admin_of, within; exact _).
  unfold agree_under_own_admins, agree_on_slots. exact _.
Defined.
End Agreement.

#[export] Instance decide_lets_in r g above : Decide (lets_in r g above).
Proof. unfold lets_in. exact _. Defined.

End Run.
