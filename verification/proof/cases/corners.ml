(* Counts the cases that reach each odd corner of the rules, so that a change to draw.ml cannot lose one unseen. *)

open Model

let reached charter facts =
  let ask question = question charter facts (evaluate charter facts) in
  let is_valid = ask is_valid and is_live = ask is_live and is_revoked = ask is_revoked and is_trusted = ask is_trusted in
  let is_allowed = ask is_allowed and is_in_conflict = ask is_in_conflict and in_force = ask roster_in_force in
  let ancestries = ask trusted_ancestries and accepted = ask accepted in
  let any list test = List.exists test list in
  let tree = List.filter_map (function Tree t -> Some t | _ -> None) facts in
  let valid = List.filter (fun t -> is_valid (Tree t)) tree in
  let bare = List.filter_map (function Revocation r -> Some r | _ -> None) facts in
  let good, bad = List.partition (fun r -> is_valid (Revocation r)) bare in
  let enrolled = List.filter_map (fun t -> match t.says with Enrollment e -> Some (t, e) | _ -> None) valid in
  let rosters = List.filter_map (fun t -> match t.says with Roster r -> Some (t, r) | _ -> None) valid in
  let has_two_sponsors test = any enrolled (fun (t, e) -> any enrolled (fun (u, f) ->
    e.enrolled_key = f.enrolled_key && t.author <> u.author && is_trusted e.enrolled_key && is_live t && test u)) in
  let under_the_force (test : roster -> bool) r = match in_force r.team with Some f -> test f | None -> false in
  let path_of r = match r.by_right with BySponsor path -> List.length path | _ -> 0 in
  let cosigners r = match r.by_right with ByGuardians (_, keys) -> List.length keys | _ -> -1 in
  let by_roots r = match r.by_right with ByRoots _ -> true | _ -> false in
  [ ("a key with two live sponsors", has_two_sponsors is_live);
    ("a key that outlives a sponsor", has_two_sponsors (fun t -> not (is_live t)));
    ("a chain of 8 authors", any ancestries (fun a -> List.length a = 9));
    ("an enrollment below such a chain", any ancestries (fun a -> List.length a = 9 && any tree (fun t ->
       t.via = (List.hd a).source && match t.says with Enrollment _ -> true | _ -> false)));
    ("a pending fact", any tree (fun t -> t.via <> TheCharter && not (any valid (fun u -> t.via = Id u.id))));
    ("a key that revokes itself", any good (fun r -> r.by_right = Itself));
    ("a revocation from further up", any good (fun r -> path_of r > 1));
    ("a path of 8 consents", any good (fun r -> path_of r = 8));
    ("a path of 9 consents", any bad (fun r -> path_of r = 9));
    ("a path that is refused", any bad (fun r -> path_of r > 0));
    ("a revocation by guardians", any good (fun r -> cosigners r >= 0));
    ("a quorum of 8", any good (fun r -> cosigners r >= 7));
    ("guardians that are refused", any bad (fun r -> cosigners r >= 0));
    ("a root revoked by the others", any good by_roots);
    ("roots that are refused", any bad by_roots);
    ("two keys that revoke each other", any good (fun r -> any good (fun s -> r.target <> s.target && (r.revoker, r.target) = (s.target, s.revoker))));
    ("a key revoked by a notice alone", any Draw.keys (fun k -> is_revoked k && not (any good (fun r -> r.target = k))));
    ("a notice that is cut off", any valid (fun t -> match t.says with Notice _ -> not (is_live t) | _ -> false));
    ("a revocation that is not accepted", any good (fun r -> not (List.mem (Revocation r) accepted)));
    ("an older roster in force below a conflict", any rosters (fun (_, r) ->
       is_in_conflict r.team r.version && under_the_force (fun f -> Draw.int f.version < Draw.int r.version) r));
    ("a conflict ended by a revocation", any rosters (fun (t, r) ->
       (not (is_live t)) && under_the_force (fun f -> f.version = r.version && f.members <> r.members) r));
    ("one roster signed twice", any rosters (fun (t, r) -> any rosters (fun (u, s) -> t.id <> u.id && r = s && is_live t && is_live u)));
    ("a key allowed as a subkey", any Draw.paths (fun team -> any Draw.keys (fun k ->
       is_allowed k team && match in_force team with Some r -> not (List.mem k r.members) | None -> false)));
    ("a listed subkey that is not allowed", any Draw.paths (fun team ->
       match in_force team with Some r -> any r.members (fun k -> is_trusted k && not (is_allowed k team)) | None -> false)) ]

let totals = ref []

let count charter facts =
  let so_far name = Option.value (List.assoc_opt name !totals) ~default:0 in
  totals := List.map (fun (name, is_reached) -> (name, so_far name + Bool.to_int is_reached)) (reached charter facts)

(* Says whether every corner was reached. *)
let report () =
  List.iter (fun (name, cases) -> Printf.eprintf "%7d  %s\n" cases name) !totals;
  List.for_all (fun (_, cases) -> cases > 0) !totals
