(** In a union of valid facts, nothing is valid or revoked that was not so on one side. *)

From Trust Require Export Ancestries.

Section Unions.
Context `{Charter}.

Record joins (A B U : facts) : Prop := {
  joined_under : forall t a, under U t a <-> under A t a \/ under B t a;
  joined_revoked : forall k, revoked U k <-> revoked A k \/ revoked B k }.

Lemma joins_either_way A B U : joins A B U -> joins B A U.
Proof. intros [facts keys]. split; intros; rewrite ?facts, ?keys; tauto. Qed.

Lemma joins_from A B U : no_collision (A ++ B) ->
  (forall t, In (Tree t) U <-> valid A (Tree t) \/ valid B (Tree t)) ->
  (forall r, holds U r <-> holds A r \/ holds B r) -> joins A B U.
Proof.
  intros distinct union held.
  assert (from_a : forall t, valid A (Tree t) -> In (Tree t) U) by (intros; apply union; auto).
  assert (from_b : forall t, valid B (Tree t) -> In (Tree t) U) by (intros; apply union; auto).
  assert (no_collision U).
  { apply (no_collision_less U (A ++ B)); auto. intros t [?%valid_is_held | ?%valid_is_held]%union; auto using in_or_app. }
  split.
  - intros t a. split; [| intros []; [apply (under_moves A) | apply (under_moves B)]; auto].
    intros below. pose proof below as (_ & [(b & side) | (b & side)]%union & _); [left | right];
      rewrite (one_chain U t a b); auto; [apply (under_moves A) | apply (under_moves B)]; auto.
  - intros k. unfold revoked. setoid_rewrite held.
    split; [intros (r & [] & ?) | intros [(r & ? & ?) | (r & ? & ?)]]; eauto.
Qed.

Lemma valid_union_joins A B U : no_collision (A ++ B) -> valid_union A B U -> joins A B U.
Proof.
  intros distinct union. apply joins_from; auto; [intros t; apply (union (Tree t)) |]. intros r. split.
  - intros [[?%union _] | (t & [side | side]%union & ?)]; auto; [left | right]; right; exists t; split; auto;
      now apply valid_is_held.
  - intros held. left. split; [now apply union | destruct held; eauto using held_is_proved].
Qed.

Section Joined.
Variables A B U : facts.
Hypothesis union : joins A B U.

Lemma joined_ancestry a : ancestry A a -> ancestry U a.
Proof. apply ancestry_moves. intros t (b & ?). apply (proj2 (joined_under _ _ _ union t b)). auto. Qed.

Lemma joined_unrevoked a : unrevoked U a <-> unrevoked A a /\ unrevoked B a.
Proof.
  split; [split; apply (unrevoked_less U); auto; intros; apply union; auto |].
  intros [in_a in_b] k ? []%union; [now apply (in_a k) | now apply (in_b k)].
Qed.

Lemma live_on_one_side t : live U t -> live A t \/ live B t.
Proof. intros (a & []%union & []%joined_unrevoked); [left | right]; now exists a. Qed.
End Joined.

End Unions.
