(** Heads are enough. *)

From Trust Require Export Agreement Growth.
From Coq Require Import Lia.

Section Heads.
Context `{Charter}.

(** * The highest roster *)

#[export] Instance listed_signed_by S `{!Evaluated S} signer : Listed (signed_by S signer).
Proof. unfold signed_by. exact _. Defined.

Lemma has_highest (among : roster -> Prop) `{!Listed among} r :
  among r -> exists top, highest among (team r) top /\ version r <= version top.
Proof.
  intros held.
  assert (best : forall l, incl l (listing among) -> exists top, among top /\ team top = team r /\ version r <= version top /\
                   forall r', In r' l -> team r' = team r -> version r' <= version top).
  { induction l as [| x l rest]; [now exists r |]. intros [?%listed (top & ? & ? & ? & above)%rest]%incl_cons_inv.
    destruct (by_cases (team x = team r /\ version top < version x)) as [[] | lower]; [exists x | exists top];
      repeat split; auto; try lia; intros r' [<- | other] same; try specialize (above r' other same); try lia.
    apply Nat.nlt_ge. tauto. }
  destruct (best _ (incl_refl _)) as (top & ? & ? & ? & above). exists top. repeat split; auto.
  intros r' ?%listed. auto.
Qed.

Lemma top_is_in_force S tm r : highest (live_roster S) tm r -> ~ in_conflict S tm (version r) -> in_force S tm r.
Proof. intros (? & ? & top) ?. repeat split; auto. intros r' held same ?. specialize (top r' held same). lia. Qed.

Lemma some_top_is_in_force S r : no_conflict_at_the_top S (team r) -> live_roster S r ->
  exists top, highest (live_roster S) (team r) top /\ in_force S (team r) top.
Proof.
  pose proof (evaluate S). intros calm (top & ? & _)%(has_highest (live_roster S)). eauto using top_is_in_force.
Qed.

Lemma in_force_is_top S tm r : no_conflict_at_the_top S tm -> in_force S tm r -> highest (live_roster S) tm r.
Proof.
  intros calm force. pose proof force as (held & <- & _). destruct (some_top_is_in_force S r) as (top & ? & ?); auto.
  now rewrite (one_roster_is_in_force_holds S (team r) r top) at 2.
Qed.

(** * A chain's rosters *)

Lemma signed_is_live S signer r : signed_by S signer r -> live_roster S r.
Proof. intros (a & [[] _] & t & [] & ?). exists t. split; auto. now exists a. Qed.

Lemma ancestry_grows A B a : incl A B -> ancestry A a -> ancestry B a.
Proof. intros more. apply ancestry_moves. auto using valid_is_held. Qed.

Lemma signed_lasts A B a r : incl A B -> unrevoked B a -> signed_by A (chain a) r -> signed_by B (chain a) r.
Proof.
  intros more clean (b & [[] same] & t & [] & ?). exists b. split; [| eauto].
  repeat split; eauto using ancestry_grows. unfold unrevoked. now rewrite same.
Qed.

Lemma signer_is_admin a t r : permitted a t -> says t = Roster r -> admin_of (team r) a.
Proof. destruct a; [easy |]. unfold permitted. intros allowed kind. rewrite kind in allowed. simpl. tauto. Qed.

Lemma sponsor_is_admin tm a t e : permitted a t -> says t = Enrollment e -> admin_of tm (grant_of t e :: a) -> admin_of tm a.
Proof.
  destruct a; [easy |]. unfold permitted. intros allowed kind []. rewrite kind in allowed. simpl in *.
  destruct allowed as (_ & _ & _ & [| []] & ? & _); [eauto using within_trans | congruence].
Qed.

(** * The slots show that both sides have the same admins *)

Section Admins.
Variables (A B later : facts) (tm : path).
Hypothesis agreed : agree_on_admins A B later tm.

Lemma admin_is_on_both_sides a : ancestry A a /\ unrevoked A a \/ ancestry B a -> admin_of tm a ->
  unrevoked A a -> unrevoked later a -> trusted_ancestry A a /\ trusted_ancestry B a.
Proof.
  destruct agreed as [root_slots admins]. induction a as [| g a above]; [easy |].
  intros known admin [? in_a]%unrevoked_cons [_ lasts]%unrevoked_cons.
  assert (side : exists S, (S = A \/ S = B) /\ ancestry S (g :: a)) by (destruct known as [[] |]; eauto).
  destruct side as (S & side & here).
  assert (slot : exists chosen, agree_on_slots A B chosen /\ chosen g a /\ unrevoked B a).
  { pose proof here as [(-> & _) | (t & e & (? & _ & ?) & ? & ->)]%ancestry_above; [eauto 6 using unrevoked_nil |].
    assert (admin_of tm a) by eauto using sponsor_is_admin.
    destruct above as [? []]; auto; [destruct side; subst; auto |].
    eexists. split; [now apply (admins a) | split; auto]. split; [easy | apply admin]. }
  destruct slot as (chosen & [forth back] & ? & ?). specialize (forth (g :: a)). specialize (back (g :: a)).
  unfold trusted_ancestry, live_ancestry in *. rewrite !unrevoked_cons. simpl in *. destruct side; subst; tauto.
Qed.
End Admins.

(** * What covering means for one roster of the witness's *)

(** With no conflict at the top, adding such a roster to [S] changes nothing. *)
Definition is_outdone (S : facts) (r : roster) : Prop :=
  live_roster S r \/ in_conflict S (team r) (version r) \/
  exists r', live_roster S r' /\ team r' = team r /\ version r < version r'.

Lemma covered_is_outdone checking listing later a r : incl checking later -> unrevoked later a ->
  covers_head checking listing (chain a) (team r) -> signed_by listing (chain a) r -> is_outdone later r.
Proof.
  intros more lasts covered held. pose proof (evaluate listing).
  assert (kept : forall r, signed_by checking (chain a) r -> live_roster later r) by eauto using signed_is_live, signed_lasts.
  destruct (has_highest (signed_by listing (chain a)) r held) as (top & is_top & [lower | same]%Nat.lt_eq_cases).
  - right. right. pose proof is_top as (_ & ? & _).
    destruct (covered top is_top) as [| [(r' & ? & ? & ? & _) | (r' & ? & ? & ?)]]; [exists top | exists r' ..];
      repeat split; auto; lia.
  - destruct (covered r) as [| [(x & ? & ? & ? & y & ? & ?) | (r' & ? & ?)]]; unfold is_outdone, in_conflict; eauto 12.
    repeat split; auto. rewrite same. apply is_top.
Qed.

Lemma agreed_is_outdone checking B later a t r : incl checking later -> no_collision (later ++ B) ->
  under B t a -> says t = Roster r -> unrevoked B a -> unrevoked later a ->
  has_rosters_that_matter checking B later (chain a) (team r) -> is_outdone later r.
Proof.
  intros more distinct below kind ? ? agreed.
  assert (held : forall lowest, has_rosters_of B checking (chain a) (team r) lowest -> lowest <= version r -> is_outdone later r).
  { intros lowest has ?. left. exists t. split; auto. pose proof below as (? & ? & ?).
    destruct (has a) with (t := t) as (b & here%(under_grows _ later) & _); try easy; [unfold is_roster_of; now rewrite kind |].
    exists b. split; auto.
    now rewrite (one_chain (later ++ B) t b a) by eauto using under_grows, incl_appl, incl_appr, incl_refl. }
  destruct agreed as [| (top & (? & ? & _) & ?)]; [eauto using Nat.le_0_l |].
  destruct (le_lt_dec (version top) (version r)); [eauto | right; right; eauto].
Qed.

(** * The union *)

Section Union.
Variables (later U : facts) (tm : path).
Hypothesis calm : no_conflict_at_the_top later tm.
Hypothesis outdone : forall r, live_roster U r -> team r = tm -> is_outdone later r.
Hypothesis stands : forall r, in_force later tm r -> live_roster U r.

Lemma in_force_on_the_union r : in_force later tm r -> in_force U tm r.
Proof.
  intros force. pose proof (in_force_is_top _ _ _ calm force) as (held & of_team & top). pose proof force as (_ & _ & alone & _).
  assert (below : forall x, live_roster U x -> team x = tm ->
            version x <= version r /\ (version x = version r -> members x = members r)).
  { intros x in_union same. destruct (outdone x in_union same) as [here | [conflict | (y & here & ? & ?)]].
    - split; auto. intros ?. destruct (equal (members x) (members r)); auto. destruct alone. exists x. eauto 8.
    - rewrite same in conflict. split; [destruct conflict as (y & ? & ? & <- & _); auto | congruence].
    - assert (version y <= version r) by (apply top; congruence). split; [| intros]; lia. }
  apply top_is_in_force; [repeat split; auto; apply below |].
  intros (x & ? & ? & ? & y & ? & ? & ? & []). transitivity (members r); [| symmetry]; now apply below.
Qed.

Lemma same_answer : answers_as_the_union later U tm.
Proof.
  intros r. split; [apply in_force_on_the_union |]. intros force. pose proof force as (in_union & same & _).
  assert (exists x, live_roster later x /\ team x = tm) as (x & held & of_team).
  { rewrite <- same. destruct (outdone r in_union same) as [| [(x & ? & ? & _) | (x & ? & ? & _)]]; eauto. }
  destruct (some_top_is_in_force later x) as (top & _ & found); rewrite ?of_team in *; auto.
  now rewrite (one_roster_is_in_force_holds U tm r top) by auto using in_force_on_the_union.
Qed.
End Union.

Theorem heads_are_enough_while_stores_grow_holds : heads_are_enough_while_stores_grow.
Proof.
  intros A B agreeing later U tm more witness_grows distinct union%valid_union_joins calm slots shown heads; auto.
  pose proof (admin_is_on_both_sides _ _ _ _ slots) as both. apply same_answer; auto.
  - intros r (t & (a & [| below]%union & [lasts clean]%(joined_unrevoked _ _ _ union)) & kind) <-.
    { left. exists t. split; auto. now exists a. }
    pose proof below as (known & ? & allowed). pose proof (signer_is_admin _ _ _ allowed kind).
    destruct (both a) as [? _]; eauto using ancestry_grows, unrevoked_less, revoked_grows.
    destruct (heads a) as (checking & listing & ? & ? & ? & [covered | agreed]); [easy | | eauto using agreed_is_outdone].
    apply (covered_is_outdone checking listing later a); auto. apply (signed_lasts B); auto. exists a. split; [easy | eauto].
  - intros r (a & ([] & ? & ?) & b & [[? lasts] same] & t & [] & ?)%shown. destruct (both a) as [_ [_ clean]]; auto.
    exists t. split; auto. exists b. split; [apply union; now left |]. apply (joined_unrevoked _ _ _ union). split; auto.
    apply (unrevoked_less agreeing); [eauto using revoked_grows |]. unfold unrevoked. now rewrite same.
Qed.

Lemma agreed_chain_is_unrevoked A B a : trusted_ancestry A a -> agree_down A B a -> unrevoked B a.
Proof.
  destruct a as [| g a]; [auto using unrevoked_nil |]. intros [known [? clean]%unrevoked_cons] [[slot _] _].
  destruct (slot (g :: a)) as [[_ ?] ?]; try easy. apply unrevoked_cons. tauto.
Qed.

Theorem heads_are_enough_holds : heads_are_enough.
Proof.
  intros A B later U tm more distinct union calm slots shown heads.
  assert (same : answers_as_the_union later U tm).
  { apply (heads_are_enough_while_stores_grow_holds A B B); auto using incl_refl.
    intros a admin. exists A, B. repeat split; auto using incl_refl. destruct admin as ([] & ? & ?).
    apply (admin_is_on_both_sides _ _ _ _ slots); auto. }
  split; auto. apply valid_union_joins in union; auto. intros r g above force%same ? known lasts agreed.
  apply allowed_by_ancestry. exists r, g, above. split; auto. split; auto.
  split; [apply (joined_ancestry _ _ _ union); eauto using ancestry_grows |]. apply (joined_unrevoked _ _ _ union).
  split; auto. apply (agreed_chain_is_unrevoked A); auto. split; eauto using unrevoked_less, revoked_grows.
Qed.

(** * The conditions, as programs *)

#[export] Instance listed_highest among `{!Listed among} tm : Listed (highest among tm).
Proof. unfold highest. exact _. Defined.
#[export] Instance decide_signed_by S `{!Evaluated S} signer r : Decide (signed_by S signer r) := decide_listed _ _ r.
#[export] Instance listed_lasting_admin A later `{!Evaluated A, !Evaluated later} tm : Listed (lasting_admin A later tm).
Proof.
  assert (forall a, Decide (admin_of tm a)) by (intros []; unfold admin_of, within; exact _). unfold lasting_admin. exact _.
Defined.
#[export] Instance decide_covers_head A B `{!Evaluated A, !Evaluated B} signer tm : Decide (covers_head A B signer tm).
Proof. unfold covers_head, has_two_lists. exact _. Defined.
#[export] Instance decide_no_conflict_at_the_top S `{!Evaluated S} tm : Decide (no_conflict_at_the_top S tm).
Proof. unfold no_conflict_at_the_top. exact _. Defined.
#[export] Instance decide_agree_on_admins A B later `{!Evaluated A, !Evaluated B, !Evaluated later} tm :
  Decide (agree_on_admins A B later tm).
Proof. unfold agree_on_admins, agree_on_slots. exact _. Defined.
#[export] Instance decide_signer_was_shown A later `{!Evaluated A, !Evaluated later} tm : Decide (signer_was_shown A later tm).
Proof. unfold signer_was_shown. exact _. Defined.

End Heads.
