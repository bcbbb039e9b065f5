(** Meetings end. *)

From Trust Require Export Unions.
From Coq Require Import Lia.

Section Meetings.
Context `{Charter}.

(** * Each swap fills a gap in a finite stock *)

(** [stock] has every fact of [S], and every revocation that a notice of [S] could bring. *)
Definition stocks (stock S : facts) : Prop :=
  incl S stock /\ forall t r, In (Tree t) stock -> says t = Notice r -> In (Revocation r) stock.

Definition lacking (stock S : facts) : nat := length (filter (fun f => decide (~ In f S)) stock).

Lemma lacks_less stock S f : ~ In f S ->
  lacking stock (f :: S) <= lacking stock S /\ (In f stock -> lacking stock (f :: S) < lacking stock S).
Proof.
  intros new. unfold lacking. induction stock as [| x stock rest]; [simpl; split; [lia | easy] |]. cbn [filter].
  pose proof (decide_true (~ In x (f :: S))) as after. pose proof (decide_true (~ In x S)) as before.
  destruct (decide (~ In x (f :: S))), (decide (~ In x S)); simpl in *; intuition (subst; auto; try easy; try lia).
Qed.

Lemma news_is_stocked stock A B f : stocks stock A -> is_news A B f -> In f stock /\ ~ In f B.
Proof.
  intros [has unwraps]. destruct f as [t | r]; [intros [?%live_is_held ?]; auto |]. intros (held & _ & unknown). split.
  - destruct held as [[] | (t & ? & ? & _)]; eauto.
  - contradict unknown. exists r. split; auto. left. split; eauto using held_is_proved.
Qed.

Lemma stocked_meetings_end stock n : forall A B, stocks stock A -> stocks stock B ->
  lacking stock A + lacking stock B < n -> Acc (fun after before => swap before after) (A, B).
Proof.
  induction n as [| n rest]; intros A B has_a has_b bound; [lia |]. constructor. intros next crossing.
  inversion crossing as [? ? f news | ? ? f news]; subst; apply (news_is_stocked stock) in news as [stocked new]; auto;
    apply (lacks_less stock) in new as [_ less]; specialize (less stocked); apply rest; auto; try lia;
    (split; [apply incl_cons; auto |]); (apply has_a || apply has_b).
Qed.

Theorem meetings_end_holds : meetings_end.
Proof.
  intros [A B].
  pose (inside := listing (fun r => exists t, In (Tree t) (A ++ B) /\ says t = Notice r)).
  pose (stock := (A ++ B) ++ map Revocation inside).
  assert (forall S, incl S (A ++ B) -> stocks stock S) as stocked.
  { split; [now apply incl_appl |]. intros t r [? | (? & ? & _)%in_map_iff]%in_app_or ?; [| easy].
    apply in_or_app. right. apply in_map, listed. eauto. }
  eapply (stocked_meetings_end stock); auto using incl_appl, incl_appr, incl_refl.
Qed.

(** * Where they end *)

Definition has_told (A B : facts) : Prop :=
  (forall t, live A t -> In (Tree t) B) /\ (forall k, revoked A k -> enrolled A k -> revoked B k).

Lemma no_news_has_told A B : (forall f, ~ is_news A B f) -> has_told A B.
Proof.
  intros quiet. pose proof (evaluate B). split.
  - intros t ?. specialize (quiet (Tree t)). simpl in quiet. destruct (by_cases (In (Tree t) B)); tauto.
  - intros k (r & ? & <-) ?. specialize (quiet (Revocation r)). simpl in quiet.
    destruct (by_cases (revoked B (target r))); tauto.
Qed.

Lemma both_have_told A B : nothing_is_new A B -> has_told A B /\ has_told B A.
Proof. intros quiet. split; apply no_news_has_told; intros f ?; eapply quiet; [apply swap_right | apply swap_left]; eauto. Qed.

(** The highest key on the chain that [B] has revoked is still enrolled there, so [B] would have told. *)
Lemma told_unrevoked A B : has_told A B -> has_told B A -> forall a, ancestry A a -> unrevoked A a -> unrevoked B a.
Proof.
  intros [lives _] [_ marks]. induction 1 as [k | a t e ? above]; intros clean; pose proof clean as [own ?]%unrevoked_cons;
    apply unrevoked_cons; split; auto using unrevoked_nil; contradict own; apply marks; auto; [now left |].
  apply enrolled_by_ancestry. exists (grant_of t e), a. repeat split; auto.
  apply (trusted_ancestry_moves A); auto. now constructor.
Qed.

Lemma told_live A B t : has_told A B -> has_told B A -> live A t -> live B t.
Proof.
  intros ab ba (a & below & ?). exists a. split; [apply (live_under_moves A); auto; apply ab |].
  apply (told_unrevoked A); auto. apply below.
Qed.

Lemma told_verdicts A B U : has_told A B -> has_told B A -> joins A B U -> same_verdicts A U.
Proof.
  intros ab ba union. apply same_verdicts_from.
  - split; [| intros []%(live_on_one_side A B U union); eauto using told_live].
    intros (a & below & ?). exists a. split; [apply union; auto |]. apply (joined_unrevoked A B U union).
    split; auto. apply (told_unrevoked A); auto. apply below.
  - intros k member. rewrite (joined_revoked _ _ _ union). split; auto. intros []; auto. apply ba; auto.
    apply (same_live_enrolled A B); auto. split; now apply told_live.
Qed.

Lemma ended_verdicts A B U : nothing_is_new A B -> joins A B U -> same_verdicts A U /\ same_verdicts B U.
Proof. intros []%both_have_told ?. split; eauto using told_verdicts, joins_either_way. Qed.

Theorem ended_meetings_agree_holds : ended_meetings_agree.
Proof. intros A B U ? ? ?. auto using ended_verdicts, valid_union_joins. Qed.

(** * On the way, neither side gets beyond the union *)

Definition is_part (A U : facts) : Prop :=
  (forall t, In (Tree t) A -> In (Tree t) U) /\ (forall r, valid A (Revocation r) -> holds U r).

Lemma part_under A U t a : is_part A U -> under A t a -> under U t a.
Proof. intros [part _]. apply under_moves. auto using valid_is_held. Qed.

Lemma part_holds A U r : is_part A U -> holds A r -> holds U r.
Proof.
  intros part [| (t & ? & ?)]; [now apply part | right]. exists t. split; auto. now apply part.
Qed.

Lemma news_is_part A B U f : is_part A U -> is_part B U -> is_news A B f -> is_part (f :: B) U.
Proof.
  intros of_a of_b news. split.
  - intros t [-> |]; [apply of_a, live_is_held, news | now apply of_b].
  - intros r [[-> |] ?]; [apply (part_holds A), news; auto | now apply of_b].
Qed.

Lemma swaps_stay_between A B sides : clos_refl_trans_n1 _ swap (A, B) sides ->
  incl A (fst sides) /\ incl B (snd sides) /\ is_part (fst sides) (A ++ B) /\ is_part (snd sides) (A ++ B).
Proof.
  induction 1 as [| ? ? crossing _ (? & ? & ? & ?)].
  - simpl. repeat split; auto using incl_refl, in_or_app; intros r []; left; split; auto using in_or_app.
  - destruct crossing; simpl in *; eauto 8 using incl_tl, news_is_part.
Qed.

Theorem meetings_reach_the_union_holds : meetings_reach_the_union.
Proof.
  intros A B A' B' distinct valid_a valid_b (? & ? & ? & ?)%swaps_stay_between quiet. simpl in *.
  assert (joins A B (A ++ B)) as [facts keys].
  { apply joins_from; auto using holds_app. intros t. rewrite in_app_iff. intuition auto using valid_is_held. }
  apply ended_verdicts; auto. split; split.
  - intros []%facts; eauto using under_grows.
  - intros []; eauto using part_under.
  - intros []%keys; eauto using revoked_grows.
  - intros [(r & ? & ?) | (r & ? & ?)]; exists r; eauto using part_holds.
Qed.

End Meetings.
