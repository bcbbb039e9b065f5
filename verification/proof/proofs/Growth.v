(** The laws about one set as it grows: order-free, final, and one fact is enough. *)

From Trust Require Export Ancestries.

Section Growth.
Context `{Charter}.

Lemma cut_off_grows A B t : incl A B -> cut_off A t -> cut_off B t.
Proof.
  intros more (a & ? & dead). exists a. split; [eauto using under_grows |]. contradict dead.
  eauto using unrevoked_less, revoked_grows.
Qed.

Theorem one_roster_is_in_force_holds : one_roster_is_in_force.
Proof.
  intros S tm r r' (? & ? & calm & highest) (? & ? & calm' & highest').
  destruct (lt_eq_lt_dec (version r) (version r')) as [[| same] |]; [now destruct calm'; auto | | now destruct calm; auto].
  destruct (equal (members r) (members r')); [destruct r, r'; simpl in *; congruence |].
  destruct calm. exists r. repeat split; auto. now exists r'.
Qed.

Theorem only_valid_facts_count_holds : only_valid_facts_count.
Proof.
  intros S V part. assert (kept : forall t, valid S (Tree t) -> In (Tree t) V) by (intros t; apply (part (Tree t))).
  assert (only : forall t, In (Tree t) V -> In (Tree t) S) by (intros t ?%part; now apply valid_is_held).
  assert (forall k, revoked S k -> revoked V k).
  { intros k (r & ? & ?). exists r. split; auto. left. split; [now apply part | eauto using held_is_proved]. }
  assert (forall k, revoked V k -> revoked S k).
  { intros k (r & [[?%part _] | (t & ? & ?)] & ?); exists r; split; auto. right. eauto. }
  pose proof (under_moves S V kept). pose proof (under_moves V S (fun t v => only t (valid_is_held _ _ v))).
  apply all_the_same_verdicts_from; split; auto; intros (a & ? & ?); exists a; eauto 6 using unrevoked_less.
Qed.

Theorem order_free_holds : order_free.
Proof.
  intros A B same. assert (incl A B /\ incl B A) as [] by (split; intros f; apply same).
  split; [apply all_the_same_verdicts_from | split]; split; eauto using revoked_grows, valid_grows, cut_off_grows;
    intros (a & ? & ?); exists a; eauto 6 using under_grows, unrevoked_less, revoked_grows.
Qed.

Theorem final_holds : final.
Proof.
  intros S more grown. split; [| split].
  - eauto using valid_grows.
  - intros k ?. assert (revoked more k) by eauto using revoked_grows. unfold trusted. tauto.
  - eauto using cut_off_grows, cut_off_is_not_live.
Qed.

Theorem one_fact_is_enough_holds : one_fact_is_enough.
Proof. intros r S ? ?. exists r. split; [now left | easy]. Qed.

Theorem one_notice_is_enough_holds : one_notice_is_enough.
Proof. intros t r S ? ?. exists r. split; [right; eauto | easy]. Qed.

End Growth.
