(** Contained. *)

From Trust Require Export Agreement.

Section Containment.
Context `{Charter}.

Section Theft.
Variables (stolen : key -> Prop) (given : consent -> Prop).

Lemma path_leads_to_thief consents to : stolen to -> Forall (fun c => stolen (giver c) \/ given c) consents ->
  forall from, leads_up from consents to -> leads_to_thief stolen given from.
Proof.
  intros thief. induction 1 as [| c ? [] _ rest]; simpl; intros from path;
    [subst | destruct path as (<- & ? & ?) ..]; auto using is_stolen, has_consented.
Qed.

Lemma quorum_is_stolen g signer cosigners :
  stolen signer -> Forall stolen cosigners -> is_quorum g signer cosigners -> stolen_quorum stolen g.
Proof.
  intros ? ? (distinct & ? & count & ? & _). exists (votes g signer cosigners). unfold votes in *.
  destruct (in_dec _ _ _); repeat split; auto using incl_cons. now inversion distinct.
Qed.

Lemma thief_revokes_the_exposed r : proved r -> by_thief stolen given r -> exposed stolen given (target r).
Proof.
  intros [_ proof] [thief parts]. unfold exposed. destruct (by_right r) as [| consents | own cosigners | cosigners].
  - left. constructor. congruence.
  - left. eapply path_leads_to_thief; eauto. apply proof.
  - destruct proof as (((<- & ? & _) & _) & _ & ?), parts as [[] ?]; [left; now constructor |].
    right. left. eauto 7 using quorum_is_stolen.
  - right. right. destruct proof. eauto using quorum_is_stolen.
Qed.
End Theft.

Theorem contained_holds : contained.
Proof.
  intros stolen given S after grown origin.
  assert (revokes : forall k, revoked after k -> revoked S k \/ exposed stolen given k).
  { intros k (r & held & <-). destruct (origin r held); [left; now exists r | right].
    eauto using thief_revokes_the_exposed, held_is_proved. }
  split; auto. intros g above [known clean] safe. apply trusted_by_ancestry. exists g, above. repeat split.
  - apply (ancestry_moves S); auto using valid_is_held.
  - intros k on_chain []%revokes; [eapply clean | eapply safe]; eauto.
Qed.

End Containment.
