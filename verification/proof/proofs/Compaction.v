(** Compaction is safe. *)

From Trust Require Export Accepted.

Section Compaction.
Context `{Charter}.

Section OneCompaction.
Variables S C more : facts.
Hypothesis distinct : no_collision (S ++ more).
Hypothesis compacts : compaction S C.

Let in_whole : incl S (S ++ more) := incl_appl _ (incl_refl _).

Lemma compacted_is_part t : In (Tree t) (C ++ more) -> In (Tree t) (S ++ more).
Proof. rewrite !in_app_iff. intros []; [left; now apply compacts | now right]. Qed.

Lemma under_compacted t a : under (C ++ more) t a -> under (S ++ more) t a.
Proof. apply under_moves. auto using compacted_is_part, valid_is_held. Qed.

Lemma kept_or_dropped t : In (Tree t) (S ++ more) -> In (Tree t) (C ++ more) \/ cut_off S t.
Proof. rewrite !in_app_iff. intros [old |]; [apply compacts in old |]; tauto. Qed.

Lemma revokes_no_more k : revoked (C ++ more) k -> revoked (S ++ more) k.
Proof.
  intros (r & [[bare | (t & ? & ?)] | ?]%holds_app & <-); exists r; split; auto; apply holds_app; auto; left.
  - now apply compacts.
  - right. exists t. split; auto. now apply compacts.
Qed.

Lemma revokes_as_much k : revoked (S ++ more) k -> revoked (C ++ more) k.
Proof.
  intros (r & [old | new]%holds_app & <-).
  - apply (revoked_grows C); auto using incl_appl, incl_refl. apply compacts. now exists r.
  - exists r. split; auto. apply holds_app. now right.
Qed.

Lemma live_is_kept t : live (S ++ more) t -> In (Tree t) (C ++ more).
Proof.
  intros alive. destruct (kept_or_dropped t) as [| (a & ? & dead)]; auto using live_is_held. exfalso.
  apply (cut_off_is_not_live (S ++ more) t); auto. exists a. split; eauto using under_grows.
  contradict dead. eauto using unrevoked_less, revoked_grows.
Qed.
End OneCompaction.

Theorem compaction_is_safe_holds : compaction_is_safe.
Proof.
  intros S C more distinct compacts.
  pose proof (revokes_no_more S C more compacts). pose proof (revokes_as_much S C more compacts).
  apply all_the_same_verdicts_from; split; auto; intros (a & ? & ?); exists a; split; eauto using unrevoked_less.
  - apply (live_under_moves (S ++ more)); auto. now apply live_is_kept.
  - eapply under_compacted; eauto.
Qed.

(** Every set can be compacted, down to none of its cut-off facts. *)
Theorem compacted_is_right S `{!Evaluated S} :
  compaction S (compacted S) /\ forall t, cut_off S t -> ~ In (Tree t) (compacted S).
Proof.
  unfold compaction, compacted. set (trees := listing _). set (revocations := listing _).
  destruct (in_both_kinds trees revocations) as [in_trees in_revocations]. subst trees revocations.
  setoid_rewrite listed in in_trees. setoid_rewrite listed in in_revocations. setoid_rewrite in_trees.
  repeat split; try tauto.
  - intros t ?. destruct (by_cases (cut_off S t)); auto.
  - now intros r [?%in_revocations _].
  - intros k (r & held & ?). exists r. split; auto. left. split; [now apply in_revocations | eauto using held_is_proved].
Qed.

End Compaction.
