(** What every law needs: how ancestries pass from one set to another, and when two sets give the same verdicts. *)

From Trust Require Export Run.

Section Ancestries.
Context `{Charter}.

Lemma ancestry_above S g a : ancestry S (g :: a) ->
  a = [] /\ g = root_grant (holder g) /\ is_root (holder g) \/
  exists t e, under S t a /\ says t = Enrollment e /\ g = grant_of t e.
Proof. inversion 1; subst; [left | right]; unfold under; eauto 8. Qed.

Lemma ancestry_below S t a e : under S t a -> says t = Enrollment e -> ancestry S (grant_of t e :: a).
Proof. intros (? & ? & ?) ?. now constructor. Qed.

Lemma unrevoked_cons S g a : unrevoked S (g :: a) <-> ~ revoked S (holder g) /\ unrevoked S a.
Proof. unfold unrevoked. simpl. split; [auto | intros [] k [<- |]; auto]. Qed.

Lemma unrevoked_nil S : unrevoked S [].
Proof. now intros k. Qed.

Lemma unrevoked_less A B a : (forall k, revoked B k -> revoked A k) -> unrevoked A a -> unrevoked B a.
Proof. intros less clean k ? ?%less. now apply (clean k). Qed.

Lemma live_is_held S t : live S t -> In (Tree t) S.
Proof. now intros (a & (_ & ? & _) & _). Qed.

Lemma valid_is_held S f : valid S f -> In f S.
Proof. destruct f; [intros (a & _ & ? & _) | intros []]; easy. Qed.

Lemma held_is_proved S r : holds S r -> proved r.
Proof. now intros [[] | (t & _ & _ & _ & ?)]. Qed.

Lemma valid_notice_carries S t a r : under S t a -> says t = Notice r -> carries t r.
Proof.
  intros (_ & _ & allowed) kind. destruct a; [easy |]. unfold permitted in allowed. rewrite kind in allowed.
  unfold carries. tauto.
Qed.

Lemma holds_grows A B r : incl A B -> holds A r -> holds B r.
Proof. intros more [[] | (t & ? & ?)]; [left; split | right]; eauto. Qed.

Lemma holds_app A B r : holds (A ++ B) r <-> holds A r \/ holds B r.
Proof.
  split; [| intros []; eauto using holds_grows, incl_appl, incl_appr, incl_refl].
  intros [[[]%in_app_or ?] | (t & []%in_app_or & ?)]; [left; left | right; left | left; right | right; right];
    try split; eauto.
Qed.

(** * From one set to another *)

Lemma ancestry_moves A B : (forall t, valid A (Tree t) -> In (Tree t) B) -> forall a, ancestry A a -> ancestry B a.
Proof. intros has. induction 1; constructor; auto. apply has. now exists a. Qed.

Lemma under_moves A B : (forall t, valid A (Tree t) -> In (Tree t) B) -> forall t a, under A t a -> under B t a.
Proof.
  intros has t a below. split; [eapply ancestry_moves; [eassumption | apply below] |].
  split; [apply has; now exists a | apply below].
Qed.

Lemma under_grows A B t a : incl A B -> under A t a -> under B t a.
Proof. intros. apply (under_moves A); auto using valid_is_held. Qed.

Lemma revoked_grows A B k : incl A B -> revoked A k -> revoked B k.
Proof. intros ? (r & ? & ?). exists r. eauto using holds_grows. Qed.

Lemma valid_grows A B f : incl A B -> valid A f -> valid B f.
Proof. destruct f; [intros ? (a & ?); exists a; eauto using under_grows | intros ? []; split; auto]. Qed.

(** Everything above a live fact is live, so the live facts bring their chains with them. *)
Lemma trusted_ancestry_moves A B : (forall t, live A t -> In (Tree t) B) ->
  forall a, ancestry A a -> unrevoked A a -> ancestry B a.
Proof.
  intros has. induction 1; intros [_ clean]%unrevoked_cons; constructor; auto. apply has. now exists a.
Qed.

Lemma live_under_moves A B : (forall t, live A t -> In (Tree t) B) ->
  forall t a, under A t a -> unrevoked A a -> under B t a.
Proof.
  intros has t a below clean. split; [apply (trusted_ancestry_moves A); auto; apply below |].
  split; [apply has; now exists a | apply below].
Qed.

(** * Without collisions, a fact has one chain *)

Lemma no_collision_less A B : (forall t, In (Tree t) A -> In (Tree t) B) -> no_collision B -> no_collision A.
Proof. unfold no_collision. auto. Qed.

Lemma one_ancestry S : no_collision S -> forall a b t,
  ancestry S a -> ancestry S b -> permitted a t -> permitted b t -> a = b.
Proof.
  intros distinct a b t first. revert b t.
  induction first as [k | a u e ? above]; intros b t second; destruct second as [k' | b u' e'];
    intros (via_a & by_a & _) (via_b & by_b & _); simpl in *; try congruence.
  assert (u = u') by (apply distinct; congruence). subst u'. f_equal; [congruence | eauto].
Qed.

Lemma one_chain S t a b : no_collision S -> under S t a -> under S t b -> a = b.
Proof. intros ? (? & _ & ?) (? & _ & ?). eapply one_ancestry; eauto. Qed.

Lemma cut_off_is_not_live S t : no_collision S -> cut_off S t -> ~ live S t.
Proof. intros ? (a & ? & dead) (b & ? & ?). apply dead. now rewrite (one_chain S t a b). Qed.

(** * Verdicts *)

Lemma enrolled_by_ancestry S k : enrolled S k <-> exists g a, live_ancestry S (g :: a) /\ holder g = k.
Proof.
  unfold live_ancestry. simpl. split.
  - intros [root | (t & (a & below & clean) & names)].
    + exists (root_grant k), []. repeat split; [now constructor | apply unrevoked_nil].
    + unfold enrolls in names. destruct (says t) as [e | | |] eqn:kind; try easy.
      exists (grant_of t e), a. repeat split; auto using ancestry_below. apply names.
  - intros (g & a & [[(_ & _ & root) | (t & e & below & kind & ->)]%ancestry_above clean] & <-); [now left | right].
    exists t. split; [now exists a | unfold enrolls; now rewrite kind].
Qed.

Lemma same_live_enrolled A B : (forall t, live A t <-> live B t) -> forall k, enrolled A k <-> enrolled B k.
Proof. intros same k. unfold enrolled. now setoid_rewrite same. Qed.

(** The verdicts read nothing but what a complete meeting makes equal. *)
Lemma same_verdicts_from A B :
  (forall t, live A t <-> live B t) -> (forall k, enrolled A k -> revoked A k <-> revoked B k) -> same_verdicts A B.
Proof.
  intros lives marks.
  assert (keys : forall k, trusted A k <-> trusted B k).
  { intros k. unfold trusted. rewrite <- (same_live_enrolled A B lives). specialize (marks k). tauto. }
  assert (rosters : forall r, live_roster A r <-> live_roster B r) by (unfold live_roster; now setoid_rewrite lives).
  assert (conflicts : forall tm v, in_conflict A tm v <-> in_conflict B tm v).
  { unfold in_conflict. now setoid_rewrite rosters. }
  assert (force : forall tm r, in_force A tm r <-> in_force B tm r).
  { unfold in_force. setoid_rewrite rosters. now setoid_rewrite conflicts. }
  split; auto. unfold allowed. setoid_rewrite keys. setoid_rewrite force. now setoid_rewrite lives.
Qed.

Lemma all_the_same_verdicts_from A B :
  (forall t, live A t <-> live B t) -> (forall k, revoked A k <-> revoked B k) -> all_the_same_verdicts A B.
Proof. split; auto using same_verdicts_from. Qed.

End Ancestries.
