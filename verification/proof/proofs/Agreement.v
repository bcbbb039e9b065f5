(** Agreement is enough. *)

From Trust Require Export Unions.
From Coq Require Import Lia.

Section Agreement.
Context `{Charter}.

(** * Every yes has an ancestry *)

Lemma trusted_by_ancestry S k : trusted S k <-> exists g above, trusted_ancestry S (g :: above) /\ holder g = k.
Proof.
  unfold trusted, trusted_ancestry. rewrite enrolled_by_ancestry. setoid_rewrite unrevoked_cons. unfold live_ancestry.
  split; [intros [(g & a & [] & <-) ?] | intros (g & a & (? & ? & ?) & <-)]; eauto 8.
Qed.

Lemma author_is_sponsor S t a k : under S t a -> In k (firstn 1 (chain a)) <-> author t = k.
Proof. destruct a; intros (_ & _ & allowed); [easy |]. destruct allowed as (_ & -> & _). simpl. tauto. Qed.

Lemma allowed_by_ancestry S k tm : allowed S k tm <->
  exists r g above, in_force S tm r /\ trusted_ancestry S (g :: above) /\ lets_in r g above /\ holder g = k.
Proof.
  unfold allowed, lets_in, enrolls. split.
  - intros ([_ clean] & r & force & [[listed [root | (t & (a & below & ?) & names)]] | (t & (a & below & ?) & names & ?)]).
    + exists r, (root_grant k), []. split; auto. split; [| split; auto; now left].
      split; [now constructor | apply unrevoked_cons; auto using unrevoked_nil].
    + destruct (says t) as [e | | |] eqn:kind; try easy. destruct names as [<- ?].
      exists r, (grant_of t e), a. split; auto. split; auto. split; [now apply ancestry_below | now apply unrevoked_cons].
    + destruct (says t) as [e | | |] eqn:kind; try easy. destruct names as [<- ?].
      exists r, (grant_of t e), a. split; auto. split; [split; [now apply ancestry_below | now apply unrevoked_cons] |].
      split; auto. right. split; auto. exists (author t). split; auto. now apply (author_is_sponsor S t).
  - intros (r & g & a & force & basis & reason & <-). split; [apply trusted_by_ancestry; eauto |]. exists r. split; auto.
    destruct basis as [[(-> & _ & root) | (t & e & below & kind & ->)]%ancestry_above [_ clean]%unrevoked_cons].
    + destruct reason as [[] | (_ & ? & [] & _)]. auto.
    + assert (live S t) by now exists a.
      destruct reason as [[] | (? & sponsor & <-%(author_is_sponsor S t _ _ below) & ?)];
        [left; split; auto; right | right]; exists t; rewrite kind; auto.
Qed.

Theorem every_yes_rests_on_an_ancestry_holds : every_yes_rests_on_an_ancestry.
Proof. split; auto using trusted_by_ancestry, allowed_by_ancestry. Qed.

(** * Rosters: the one in force is settled by the live ones from its version up *)

Section SameRosters.
Variables (A B : facts) (tm : path) (lowest : nat).
Hypothesis same : agree_on_rosters A B tm lowest.

Lemma same_live_roster r : team r = tm -> lowest <= version r -> live_roster A r <-> live_roster B r.
Proof. split; intros (t & ? & ?); exists t; split; auto; now apply (same r). Qed.

Lemma same_conflict v : lowest <= v -> in_conflict A tm v <-> in_conflict B tm v.
Proof.
  intros high. split; intros (r & ? & ? & ? & r' & ? & ? & ? & ?); exists r; repeat split; auto;
    try (exists r'; repeat split; auto); apply same_live_roster; auto; lia.
Qed.

Lemma same_in_force r : lowest <= version r -> in_force A tm r <-> in_force B tm r.
Proof.
  intros high. unfold in_force. rewrite (same_conflict _ high).
  split; intros (? & ? & ? & highest); repeat split; auto; try (now apply same_live_roster);
    intros r' ? ? ?; apply same_conflict; try lia; apply highest; auto; apply same_live_roster; auto; lia.
Qed.
End SameRosters.

(** * The union *)

Section Union.
Variables A B U : facts.
Hypothesis distinct : no_collision (A ++ B).
Hypothesis union : joins A B U.

Lemma agreed_ancestry_stands a : trusted_ancestry A a -> agree_down A B a -> trusted_ancestry U a.
Proof.
  intros [known clean] agreed. split; [eapply joined_ancestry; eauto |]. apply (joined_unrevoked A B U union).
  split; auto. induction known as [k root | a t e known above]; apply unrevoked_cons in clean as [? clean];
    destruct agreed as [[slot _] agreed]; apply unrevoked_cons; split; auto using unrevoked_nil.
  - specialize (slot [root_grant k]). simpl in *. enough (live_ancestry A [root_grant k]) by tauto.
    split; [now constructor | auto].
  - specialize (slot (grant_of t e :: a)). simpl in *. enough (live_ancestry A (grant_of t e :: a)) by tauto.
    split; [now constructor | auto].
Qed.

(** A fact that is live on both sides has no revoked key on its chain on either. *)
Lemma live_on_both_sides t : live A t -> live B t -> live U t.
Proof.
  intros (a & ? & ?) (b & ? & ?).
  assert (a = b) as <- by (apply (one_chain (A ++ B) t); eauto using under_grows, incl_appl, incl_appr, incl_refl).
  exists a. split; [apply union; auto | now apply (joined_unrevoked A B U union)].
Qed.

Lemma agreed_rosters_stand tm lowest : agree_on_rosters A B tm lowest -> agree_on_rosters A U tm lowest.
Proof.
  intros agreed r of_team high t kind. specialize (agreed r of_team high t kind).
  pose proof (live_on_both_sides t). pose proof (live_on_one_side A B U union t). tauto.
Qed.
End Union.

Theorem agreement_is_enough_holds : agreement_is_enough.
Proof.
  intros A B U distinct union%valid_union_joins; auto.
  pose proof (agreed_ancestry_stands A B U union) as keys.
  pose proof (agreed_rosters_stand A B U distinct union) as rosters.
  assert (force : forall tm r, in_force A tm r -> agree_on_rosters A B tm (version r) -> in_force U tm r).
  { intros tm r ? same%rosters. now apply (same_in_force A U tm _ same). }
  split; [| split; [| split]]; auto.
  - intros. apply trusted_by_ancestry. eauto.
  - intros tm none same%rosters r ?. apply (none r), (same_in_force A U tm 0 same); auto. lia.
  - intros tm r g above **. apply allowed_by_ancestry. exists r, g, above. auto.
Qed.

(** * The slots of the text *)

Lemma slot_of_the_text A B k above role : no_collision (A ++ B) ->
  (forall t, In (author t) (firstn 1 above) -> enrolls t k (fun _ => True) -> live A t -> live B t) ->
  (revoked A k <-> revoked B k) -> has_slots_of A B (fun g a => chain (g :: a) = k :: above /\ held_role g = role).
Proof.
  intros distinct enrollments mark [| g a] [known clean]; auto. intros [[= <- <-] _]. split; auto.
  apply ancestry_above in known as [(-> & root & ?) | (t & e & below & kind & ->)].
  - split; [rewrite root; now constructor | apply unrevoked_nil].
  - destruct (enrollments t) as (b & ? & ?);
      [now apply (author_is_sponsor A t) | unfold enrolls; now rewrite kind | now exists a |].
    assert (a = b) as <- by (apply (one_chain (A ++ B) t); eauto using under_grows, incl_appl, incl_appr, incl_refl).
    split; auto using ancestry_below.
Qed.

Theorem slots_of_the_text_are_enough_holds : slots_of_the_text_are_enough.
Proof.
  intros A B a distinct. induction a as [| g a above]; [easy |]. intros (enrollments & mark & rest).
  assert (no_collision (B ++ A)).
  { apply (no_collision_less _ (A ++ B)); auto. intros t. rewrite !in_app_iff. tauto. }
  split; [split; apply slot_of_the_text | auto]; try easy; intros t ? ?; now apply enrollments.
Qed.

(** * Only an admin of a team can enroll another, so their slots show that there are no more of them *)

Lemma within_trans a b c : within a b -> within b c -> within a c.
Proof.
  unfold within. intros ab bc. rewrite <- bc at 2. rewrite <- ab, firstn_firstn. f_equal.
  apply (f_equal (@length _)) in bc. rewrite firstn_length in bc. lia.
Qed.

Lemma no_unknown_admin A B tm lowest : agree_under_own_admins A B tm lowest ->
  forall a, ancestry B a -> unrevoked B a -> admin_of tm a -> trusted_ancestry A a.
Proof.
  intros [[_ root_slots] admins].
  induction 1 as [k root | a t e known above ? allowed kind]; intros [? clean]%unrevoked_cons [is_admin covers].
  - destruct (root_slots [root_grant k]) as [[] ?]; [split; [now constructor | easy] | easy |].
    split; auto. apply unrevoked_cons. tauto.
  - assert (sponsor : admin_of tm a).
    { destruct a; [easy |]. unfold permitted in allowed. rewrite kind in allowed. simpl in *.
      destruct allowed as (_ & _ & _ & [| []] & ? & _); [eauto using within_trans | congruence]. }
    destruct (admins a (above clean sponsor) sponsor) as [[_ slots] _].
    destruct (slots (grant_of t e :: a)) as [[] ?]; [split; [now constructor | easy] | easy |].
    split; auto. apply unrevoked_cons. tauto.
Qed.

Theorem own_admins_are_enough_holds : own_admins_are_enough.
Proof.
  intros A B tm lowest agreed r <- high t kind.
  assert (is_roster_of (team r) lowest t) by (unfold is_roster_of; now rewrite kind).
  assert (signer : forall a, permitted a t -> admin_of (team r) a).
  { intros [| g a]; [easy |]. unfold permitted. rewrite kind. simpl. tauto. }
  split; intros (a & (known & ? & ?) & clean).
  - destruct (proj2 agreed a) as (_ & rosters & _); [easy | auto |]. now apply (rosters a).
  - destruct (proj2 agreed a) as (_ & _ & rosters); [eauto using no_unknown_admin | auto |]. now apply (rosters a).
Qed.

End Agreement.
