(** The rules of docs/trust.md, section by section. Laws.v says what is proved of them. *)

From Coq Require Export List Arith Sorted.
Export ListNotations.

(** * Facts *)

Definition key := nat.
(** A scope or a team, as its segments. *)
Definition path := list nat.
Definition within (inner outer : path) : Prop := firstn (length outer) inner = outer.
Definition ascending : list key -> Prop := StronglySorted lt.

(** Everything is proved for any charter. *)
Class Charter := { roots : list key; root_quorum : nat }.

Inductive role := Admin | Device | Subkey.
Record guard := { guardians : list key; quorum : nat }.
Record consent := { giver : key; given_to : key; guarded_by : guard }.

Inductive right_to_revoke :=
  | Itself
  | BySponsor (consents : list consent)
  | ByGuardians (own : consent) (cosigners : list key)
  | ByRoots (cosigners : list key).

(** The model has no cryptography. A flag says whether all of a fact's signatures are good: the author's, and
    those of its consents and cosigners. *)
Record revocation := { revoker : key; target : key; by_right : right_to_revoke; revocation_signed : bool }.
Record enrollment := { enrolled_key : key; enrolled_role : role; enrolled_scope : path; enrolled_guard : guard }.
Record roster := { team : path; version : nat; members : list key }.

Inductive body := Enrollment (e : enrollment) | Roster (r : roster) | Notice (r : revocation) | OtherKind.
Inductive reference := TheCharter | Id (hash : nat).
Record tree_fact := { id : nat; author : key; via : reference; says : body; signed : bool }.

Inductive fact := Tree (t : tree_fact) | Revocation (r : revocation).
(** A set, as a list in any order and with any repeats. *)
Definition facts := list fact.

(** What an enrollment gives its key. An ancestry is a list of these, from a key up to its root. *)
Record grant := { source : reference; holder : key; held_role : role; held_scope : path }.
Definition root_grant (k : key) := {| source := TheCharter; holder := k; held_role := Admin; held_scope := [] |}.
Definition grant_of (t : tree_fact) (e : enrollment) :=
  {| source := Id (id t); holder := enrolled_key e; held_role := enrolled_role e; held_scope := enrolled_scope e |}.
Definition chain : list grant -> list key := map holder.

Section Rules.
Context `{Charter}.

Definition is_root (k : key) : Prop := In k roots.

Definition well_formed (g : guard) : Prop :=
  ascending (guardians g) /\ length (guardians g) <= 16 /\
  quorum g <= length (guardians g) /\ quorum g <= 8 /\ (guardians g <> [] -> 1 <= quorum g).

(** ** A revocation proves itself *)

Fixpoint leads_up (from : key) (consents : list consent) (to : key) : Prop :=
  match consents with
  | [] => from = to
  | c :: rest => giver c = from /\ ~ is_root from /\ leads_up (given_to c) rest to
  end.

Definition is_path (from : key) (consents : list consent) (to : key) : Prop :=
  leads_up from consents to /\ 1 <= length consents <= 8 /\ NoDup (from :: map given_to consents).

Definition votes (g : guard) (signer : key) (cosigners : list key) : list key :=
  if in_dec Nat.eq_dec signer (guardians g) then signer :: cosigners else cosigners.

Definition is_quorum (g : guard) (signer : key) (cosigners : list key) : Prop :=
  NoDup (signer :: cosigners) /\ incl cosigners (guardians g) /\
  length (votes g signer cosigners) = quorum g /\ 1 <= quorum g <= 8.

Definition other_roots (k : key) := {| guardians := remove Nat.eq_dec k roots; quorum := root_quorum |}.

Definition proved (r : revocation) : Prop :=
  revocation_signed r = true /\
  match by_right r with
  | Itself => revoker r = target r
  | BySponsor consents => is_path (target r) consents (revoker r)
  | ByGuardians own cosigners =>
      is_path (target r) [own] (given_to own) /\ well_formed (guarded_by own) /\
      is_quorum (guarded_by own) (revoker r) cosigners
  | ByRoots cosigners => is_root (target r) /\ is_quorum (other_roots (target r)) (revoker r) cosigners
  end.

(** ** The tree *)

Definition may_enroll (sponsor enrolled : role) : Prop := sponsor = Admin \/ sponsor = Device /\ enrolled = Subkey.

(** Whether [t] is valid, given the ancestry of the enrollment that it acts under. *)
Definition permitted (a : list grant) (t : tree_fact) : Prop :=
  match a with
  | [] => False
  | g :: _ =>
      via t = source g /\ author t = holder g /\ signed t = true /\
      match says t with
      | Enrollment e =>
          may_enroll (held_role g) (enrolled_role e) /\ within (enrolled_scope e) (held_scope g) /\
          length a <= 8 /\ ~ is_root (enrolled_key e) /\ ~ In (enrolled_key e) (chain a) /\
          well_formed (enrolled_guard e)
      | Roster r => held_role g = Admin /\ within (team r) (held_scope g) /\ ascending (members r)
      | Notice r => proved r
      | OtherKind => True
      end
  end.

Inductive ancestry (S : facts) : list grant -> Prop :=
  | ancestry_of_root k : is_root k -> ancestry S [root_grant k]
  | ancestry_of_enrollment a t e :
      ancestry S a -> In (Tree t) S -> permitted a t -> says t = Enrollment e -> ancestry S (grant_of t e :: a).

(** [t] is a valid fact of [S], and its chain is [chain a]. *)
Definition under (S : facts) (t : tree_fact) (a : list grant) : Prop := ancestry S a /\ In (Tree t) S /\ permitted a t.

Definition valid (S : facts) (f : fact) : Prop :=
  match f with
  | Tree t => exists a, under S t a
  | Revocation r => In f S /\ proved r
  end.

(** Holding a well-signed notice is holding its revocation too, whatever the notice's [via] is. *)
Definition carries (t : tree_fact) (r : revocation) : Prop := says t = Notice r /\ signed t = true /\ proved r.
Definition holds (S : facts) (r : revocation) : Prop :=
  valid S (Revocation r) \/ exists t, In (Tree t) S /\ carries t r.

(** * Verdicts *)

Definition revoked (S : facts) (k : key) : Prop := exists r, holds S r /\ target r = k.
Definition unrevoked (S : facts) (a : list grant) : Prop := forall k, In k (chain a) -> ~ revoked S k.

Definition live (S : facts) (t : tree_fact) : Prop := exists a, under S t a /\ unrevoked S a.
Definition cut_off (S : facts) (t : tree_fact) : Prop := exists a, under S t a /\ ~ unrevoked S a.

Definition enrolls (t : tree_fact) (k : key) (as_role : role -> Prop) : Prop :=
  match says t with Enrollment e => enrolled_key e = k /\ as_role (enrolled_role e) | _ => False end.

Definition enrolled (S : facts) (k : key) : Prop := is_root k \/ exists t, live S t /\ enrolls t k (fun _ => True).
Definition trusted (S : facts) (k : key) : Prop := enrolled S k /\ ~ revoked S k.

Definition live_roster (S : facts) (r : roster) : Prop := exists t, live S t /\ says t = Roster r.

Definition in_conflict (S : facts) (tm : path) (v : nat) : Prop :=
  exists r, live_roster S r /\ team r = tm /\ version r = v /\
  exists r', live_roster S r' /\ team r' = tm /\ version r' = v /\ members r <> members r'.

Definition in_force (S : facts) (tm : path) (r : roster) : Prop :=
  live_roster S r /\ team r = tm /\ ~ in_conflict S tm (version r) /\
  forall r', live_roster S r' -> team r' = tm -> version r < version r' -> in_conflict S tm (version r').

Definition no_roster (S : facts) (tm : path) : Prop := forall r, ~ in_force S tm r.

Definition allowed (S : facts) (k : key) (tm : path) : Prop :=
  trusted S k /\ exists r, in_force S tm r /\
  (In k (members r) /\ (is_root k \/ exists t, live S t /\ enrolls t k (fun role => role <> Subkey)) \/
   exists t, live S t /\ enrolls t k (fun role => role = Subkey) /\ In (author t) (members r)).

(** * What two devices must share *)

(** Any revocation of a key stands for the others, so a set may have several such [X]. *)
Definition accepted_facts (S X : facts) : Prop :=
  (forall t, In (Tree t) X <-> live S t) /\
  (forall r, In (Revocation r) X -> holds S r /\ enrolled S (target r)) /\
  (forall k, revoked S k -> enrolled S k -> exists r, In (Revocation r) X /\ target r = k).

(** An accepted fact of [A] that [B] would take. *)
Definition is_news (A B : facts) (f : fact) : Prop :=
  match f with
  | Tree t => live A t /\ ~ In f B
  | Revocation r => holds A r /\ enrolled A (target r) /\ ~ revoked B (target r)
  end.

(** One fact crosses. They may cross in any order. *)
Inductive swap : facts * facts -> facts * facts -> Prop :=
  | swap_right A B f : is_news A B f -> swap (A, B) (A, f :: B)
  | swap_left A B f : is_news B A f -> swap (A, B) (f :: A, B).

(** * What an answer rests on *)

(** The ancestry of a live enrollment or of a root, whether or not its own key is revoked. *)
Definition live_ancestry (S : facts) (a : list grant) : Prop := ancestry S a /\ unrevoked S (tl a).
(** The same, and its own key is not revoked either. *)
Definition trusted_ancestry (S : facts) (a : list grant) : Prop := ancestry S a /\ unrevoked S a.

(** [B] has all that [A] has in the slots that [chosen] picks, and the same of their keys are revoked. *)
Definition has_slots_of (A B : facts) (chosen : grant -> list grant -> Prop) : Prop :=
  forall a, live_ancestry A a ->
  match a with
  | [] => True
  | g :: above => chosen g above -> live_ancestry B a /\ (revoked A (holder g) <-> revoked B (holder g))
  end.
Definition agree_on_slots (A B : facts) chosen : Prop := has_slots_of A B chosen /\ has_slots_of B A chosen.

(** The slots down a chain, as the text has them. A root has no sponsor, so its slot only says whether it is revoked. *)
Fixpoint same_slots (A B : facts) (keys : list key) : Prop :=
  match keys with
  | [] => True
  | k :: above =>
      (forall t, In (author t) (firstn 1 above) -> enrolls t k (fun _ => True) -> live A t <-> live B t) /\
      (revoked A k <-> revoked B k) /\ same_slots A B above
  end.

(** The library asks for less: its slot is of one role, under one chain of sponsors. *)
Fixpoint agree_down (A B : facts) (a : list grant) : Prop :=
  match a with
  | [] => True
  | g :: above =>
      agree_on_slots A B (fun g' above' => chain (g' :: above') = chain a /\ held_role g' = held_role g) /\
      agree_down A B above
  end.

Definition agree_on_rosters (A B : facts) (tm : path) (lowest : nat) : Prop :=
  forall r, team r = tm -> lowest <= version r -> forall t, says t = Roster r -> (live A t <-> live B t).

Definition lets_in (r : roster) (g : grant) (above : list grant) : Prop :=
  held_role g <> Subkey /\ In (holder g) (members r) \/
  held_role g = Subkey /\ exists sponsor, In sponsor (firstn 1 (chain above)) /\ In sponsor (members r).

(** ** How the library compares a team

    Rosters are filed under their signers, so a device can only compare those of the admins that it knows. *)

Definition admin_of (tm : path) (a : list grant) : Prop :=
  match a with [] => False | g :: _ => held_role g = Admin /\ within tm (held_scope g) end.

Definition is_roster_of (tm : path) (lowest : nat) (t : tree_fact) : Prop :=
  match says t with Roster r => team r = tm /\ lowest <= version r | _ => False end.

Definition has_rosters_of (A B : facts) (signer : list key) (tm : path) (lowest : nat) : Prop :=
  forall a, trusted_ancestry A a -> chain a = signer ->
  forall t, In (Tree t) A -> is_roster_of tm lowest t -> permitted a t -> live B t.

Definition agree_under_own_admins (A B : facts) (tm : path) (lowest : nat) : Prop :=
  agree_on_slots A B (fun _ above => above = []) /\
  forall a, trusted_ancestry A a -> admin_of tm a ->
    agree_on_slots A B (fun g above => chain above = chain a /\ held_role g = Admin) /\
    has_rosters_of A B (chain a) tm lowest /\ has_rosters_of B A (chain a) tm lowest.

(** * Answers that rest on heads *)

(** [r] is a live roster whose chain is [signer]. *)
Definition signed_by (S : facts) (signer : list key) (r : roster) : Prop :=
  exists a, (trusted_ancestry S a /\ chain a = signer) /\ exists t, (In (Tree t) S /\ permitted a t) /\ says t = Roster r.

Definition highest (among : roster -> Prop) (tm : path) (r : roster) : Prop :=
  among r /\ team r = tm /\ forall r', among r' -> team r' = tm -> version r' <= version r.

Definition has_two_lists (S : facts) (signer : list key) (tm : path) (v : nat) : Prop :=
  exists r, signed_by S signer r /\ team r = tm /\ version r = v /\
  exists r', signed_by S signer r' /\ team r' = tm /\ version r' = v /\ members r <> members r'.

(** [A] covers the head that [B] has for that chain and team, or [B] has none. A head of several lists is several [r]. *)
Definition covers_head (A B : facts) (signer : list key) (tm : path) : Prop :=
  forall r, highest (signed_by B signer) tm r ->
    signed_by A signer r \/ has_two_lists A signer tm (version r) \/
    exists r', signed_by A signer r' /\ team r' = tm /\ version r < version r'.

Definition no_conflict_at_the_top (S : facts) (tm : path) : Prop :=
  forall r, highest (live_roster S) tm r -> ~ in_conflict S tm (version r).

(** In what follows, [A] is the device in its meeting with [B], and [later] is the device when it answers.
    An admin who has been revoked or cut off by then needs no agreement. *)
Definition lasting_admin (A later : facts) (tm : path) (a : list grant) : Prop :=
  trusted_ancestry A a /\ admin_of tm a /\ unrevoked later a.

Definition agree_on_admins (A B later : facts) (tm : path) : Prop :=
  agree_on_slots A B (fun _ above => above = []) /\
  forall a, lasting_admin A later tm a -> agree_on_slots A B (fun g above => chain above = chain a /\ held_role g = Admin).

Definition signer_was_shown (A later : facts) (tm : path) : Prop :=
  forall r, in_force later tm r -> exists a, lasting_admin A later tm a /\ signed_by later (chain a) r.

(** In place of a head, the witness's rosters by that chain may be held, from the version in force up. *)
Definition has_rosters_that_matter (A B later : facts) (signer : list key) (tm : path) : Prop :=
  has_rosters_of B A signer tm 0 \/ exists r, in_force later tm r /\ has_rosters_of B A signer tm (version r).

End Rules.
