(** Accepted is enough. *)

From Trust Require Export Ancestries.

Section Accepted.
Context `{Charter}.

Lemma accepted_revokes_no_more S X : accepted_facts S X -> forall k, revoked X k -> revoked S k.
Proof.
  intros (lives & held & _) k (r & [[bare _] | (t & notice & ?)] & ?); exists r; split; auto.
  - now apply held.
  - right. exists t. split; auto. now apply live_is_held, lives.
Qed.

Lemma accepted_has_the_live S X : accepted_facts S X -> forall t, live S t <-> live X t.
Proof.
  intros accepted t. split; [| intros ?%live_is_held; now apply accepted].
  intros (a & ? & ?). exists a. split.
  - apply (live_under_moves S); auto. apply accepted.
  - eauto using unrevoked_less, accepted_revokes_no_more.
Qed.

Theorem accepted_is_enough_holds : accepted_is_enough.
Proof.
  intros S X accepted. apply same_verdicts_from; [now apply accepted_has_the_live |].
  intros k member. split; [| now apply accepted_revokes_no_more].
  destruct accepted as (_ & held & marks). intros (r & bare & <-)%marks; auto.
  exists r. split; auto. left. split; auto. apply (held_is_proved S), held, bare.
Qed.

Theorem live_notice_carries_its_revocation_holds : live_notice_carries_its_revocation.
Proof.
  intros S X t r accepted (a & ? & _)%(accepted_has_the_live S X accepted) ?.
  exists r. split; auto. right. exists t. split; [apply valid_is_held; now exists a | eauto using valid_notice_carries].
Qed.

Lemma in_both_kinds trees revocations (X := map Tree trees ++ map Revocation revocations) :
  (forall t, In (Tree t) X <-> In t trees) /\ (forall r, In (Revocation r) X <-> In r revocations).
Proof.
  subst X. split; intros x; rewrite in_app_iff, !in_map_iff;
    (split; [intros [(? & ? & ?) | (? & ? & ?)]; congruence | eauto]).
Qed.

(** Every set has its accepted facts, so the law is about every set. *)
Theorem accepted_is_right S `{!Evaluated S} : accepted_facts S (accepted S).
Proof.
  unfold accepted_facts, accepted. set (trees := listing _). set (revocations := listing _).
  destruct (in_both_kinds trees revocations) as [in_trees in_revocations].
  setoid_rewrite in_trees. setoid_rewrite in_revocations. subst trees revocations. setoid_rewrite listed.
  split; [easy | split; [easy |]]. intros k (r & ? & <-) ?. eauto.
Qed.

End Accepted.
