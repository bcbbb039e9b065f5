(** The questions that the cases ask of the model, as OCaml. *)

From Trust Require Import Run.
From Coq Require Import Extraction ExtrOcamlBasic.

Section Questions.
Context `{Charter} (S : facts) `{!Evaluated S}.

Definition is_valid f := decide (valid S f).
Definition is_live t := decide (live S t).
Definition is_revoked k := decide (revoked S k).
Definition is_trusted k := decide (trusted S k).
Definition is_allowed k tm := decide (allowed S k tm).
Definition is_in_conflict tm v := decide (in_conflict S tm v).
Definition roster_in_force tm := hd_error (listing (in_force S tm)).
Definition trusted_ancestries := listing (trusted_ancestry S).

Context (peer : facts) `{!Evaluated peer}.

Definition agrees_down a := decide (agree_down S peer a).
Definition agrees_on_team tm lowest := decide (agree_under_own_admins S peer tm lowest).
End Questions.

Extraction "model.ml" evaluate is_valid is_live is_revoked is_trusted is_allowed is_in_conflict roster_in_force
  trusted_ancestries agrees_down agrees_on_team accepted compacted.
