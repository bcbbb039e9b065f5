(** Turns a statement into a program that decides it, by following its shape. Nothing here is about trust. *)

From Coq Require Import List Arith Sorted.
Import ListNotations.

(** The [unit] delays the work, so that "and" and "or" can stop early. *)
Class Decide (P : Prop) := decision : unit -> {P} + {~ P}.
Definition decide (P : Prop) {d : Decide P} : bool := if d tt then true else false.

(** All that satisfy [P], so that "for all" and "there is" can be decided. *)
Class Listed {A} (P : A -> Prop) := { listing : list A; listed : forall x, In x listing <-> P x }.
Arguments listing {A} P {_}.

#[export] Hint Mode Decide ! : typeclass_instances.

Lemma decide_true P {d : Decide P} : decide P = true <-> P.
Proof. unfold decide. destruct (d tt); intuition discriminate. Qed.

Lemma by_cases P {d : Decide P} : P \/ ~ P.
Proof. destruct (d tt); auto. Qed.

Definition decide_as P {Q} (d : Decide P) (same : P <-> Q) : Decide Q.
Proof. intros u. destruct (d u); [left | right]; tauto. Defined.

Definition listed_as {A} P {Q : A -> Prop} (l : Listed P) (same : forall x, P x <-> Q x) : Listed Q.
Proof. exists (listing P). intros x. rewrite listed. apply same. Defined.

#[export] Instance decide_True : Decide True := fun _ => left I.
#[export] Instance decide_False : Decide False := fun _ => right (fun f => f).

Section Connectives.
Context {P Q : Prop} (p : Decide P) (q : Decide Q).

#[export] Instance decide_not : Decide (~ P).
Proof. intros u. destruct (p u); [right | left]; tauto. Defined.
#[export] Instance decide_and : Decide (P /\ Q).
Proof. intros u. destruct (p u); [destruct (q u); [left | right] | right]; tauto. Defined.
#[export] Instance decide_or : Decide (P \/ Q).
Proof. intros u. destruct (p u); [left | destruct (q u); [left | right]]; tauto. Defined.
#[export] Instance decide_implies : Decide (P -> Q).
Proof. intros u. destruct (p u); [destruct (q u); [left | right] | left]; tauto. Defined.
#[export] Instance decide_iff : Decide (P <-> Q).
Proof. intros u. destruct (p u), (q u); [left | right | right | left]; tauto. Defined.
End Connectives.

Section Quantifiers.
Context {A} {P Q : A -> Prop} (l : Listed P) (q : forall x, Decide (Q x)).

#[export] Instance decide_exists : Decide (exists x, P x /\ Q x).
Proof.
  intros u. destruct (Exists_dec Q (listing P) (fun x => q x u)) as [found | found]; [left | right];
    rewrite Exists_exists in found; setoid_rewrite listed in found; exact found.
Defined.

#[export] Instance decide_forall : Decide (forall x, P x -> Q x).
Proof.
  intros u. destruct (Forall_dec Q (fun x => q x u) (listing P)) as [all | all]; [left | right];
    rewrite Forall_forall in all; setoid_rewrite listed in all; exact all.
Defined.

#[export] Instance listed_and : Listed (fun x => P x /\ Q x).
Proof. exists (filter (fun x => decide (Q x)) (listing P)). intros x. now rewrite filter_In, decide_true, listed. Defined.
End Quantifiers.

#[export] Instance listed_In {A} (l : list A) : Listed (fun x => In x l) := {| listing := l; listed := fun _ => iff_refl _ |}.

#[export] Instance listed_or {A} {P Q : A -> Prop} (p : Listed P) (q : Listed Q) : Listed (fun x => P x \/ Q x).
Proof. exists (listing P ++ listing Q). intros x. now rewrite in_app_iff, !listed. Defined.

#[export] Instance listed_exists {A B} {P : A -> Prop} {R : A -> B -> Prop}
  (p : Listed P) (r : forall x, Listed (R x)) : Listed (fun y => exists x, P x /\ R x y).
Proof.
  exists (flat_map (fun x => listing (R x)) (listing P)). intros y. rewrite in_flat_map.
  split; intros (x & ? & ?); exists x; split; eapply listed; eassumption.
Defined.

Definition listed_none {A} {P : A -> Prop} (none : forall x, ~ P x) : Listed P.
Proof. exists []. intros x. specialize (none x). simpl. tauto. Defined.

Definition listed_one {A} {P : A -> Prop} (it : A) (only : forall x, it = x <-> P x) : Listed P.
Proof. exists [it]. intros x. specialize (only x). simpl. tauto. Defined.

Class Equality A := equal : forall x y : A, {x = y} + {x <> y}.
#[export] Instance nat_equality : Equality nat := Nat.eq_dec.
#[export] Instance bool_equality : Equality bool := Bool.bool_dec.
#[export] Instance list_equality {A} (e : Equality A) : Equality (list A) := list_eq_dec e.

#[export] Instance decide_eq {A} (e : Equality A) (x y : A) : Decide (x = y) := fun _ => e x y.
#[export] Instance decide_In {A} (e : Equality A) (x : A) l : Decide (In x l) := fun _ => in_dec e x l.
#[export] Instance decide_le x y : Decide (x <= y) := fun _ => le_dec x y.
#[export] Instance decide_lt x y : Decide (x < y) := fun _ => lt_dec x y.

Definition decide_listed {A} (e : Equality A) {P : A -> Prop} (l : Listed P) x : Decide (P x) :=
  decide_as (In x (listing P)) _ (listed x).

#[export] Instance decide_NoDup {A} (e : Equality A) (l : list A) : Decide (NoDup l).
Proof.
  induction l as [| x l rest]; [exact (fun _ => left (NoDup_nil A)) |].
  apply (decide_as (~ In x l /\ NoDup l) _). symmetry. apply NoDup_cons_iff.
Defined.

#[export] Instance decide_sorted (l : list nat) : Decide (StronglySorted lt l).
Proof.
  induction l as [| x l rest]; [exact (fun _ => left (SSorted_nil lt)) |].
  apply (decide_as (StronglySorted lt l /\ forall y, In y l -> x < y) _). rewrite <- Forall_forall.
  split; [intros []; now constructor | apply StronglySorted_inv].
Defined.
