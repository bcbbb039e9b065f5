(** In a union of valid facts, nothing is valid or revoked that was not so on one side. *)

From Trust Require Export Ancestries.

Section Unions.
Context `{Charter}.

Record joins (A B U : facts) : Prop := {
  joined_under : forall t a, under U t a <-> under A t a \/ under B t a;
  joined_revoked : forall k, revoked U k <-> revoked A k \/ revoked B k }.

Lemma joins_either_way A B U : joins A B U -> joins B A U.
Proof. intros [facts keys]. split; intros; rewrite ?facts, ?keys; tauto. Qed.

Lemma valid_union_joins A B U : no_collision (A ++ B) -> valid_union A B U -> joins A B U.
Proof.
  intros distinct union.
  assert (from_a : forall f, valid A f -> In f U) by (intros; apply union; auto).
  assert (from_b : forall f, valid B f -> In f U) by (intros; apply union; auto).
  assert (no_collision U).
  { apply (no_collision_less U (A ++ B)); auto. intros t [?%valid_is_held | ?%valid_is_held]%union; auto using in_or_app. }
  assert (facts : forall t a, under U t a <-> under A t a \/ under B t a).
  { intros t a. split; [| intros []; [apply (under_moves A) | apply (under_moves B)]; auto].
    intros below. pose proof below as (_ & [(b & side) | (b & side)]%union & _); [left | right];
      rewrite (one_chain U t a b); auto; [apply (under_moves A) | apply (under_moves B)]; auto. }
  split; auto. intros k. split; [| intros []; eauto using revoked_moves].
  intros (r & [[[]%union _] | (t & (a & []%facts) & ?)] & ?); [left | right | left | right]; exists r; split; auto;
    try (now left); right; exists t; split; auto; now exists a.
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
