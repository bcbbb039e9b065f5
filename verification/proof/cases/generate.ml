(* generate FIRST COUNT prints cases as JSON Lines, with the model's answers.
   crates/meetsync/tests/proof/case.rs describes the fields. *)

open Model

let sprintf = Printf.sprintf
let text = sprintf "\"%s\""
let number n = string_of_int (Draw.int n)
let list show items = "[" ^ String.concat "," (List.map show items) ^ "]"
let record fields = "{" ^ String.concat "," (List.map (fun (name, value) -> text name ^ ":" ^ value) fields) ^ "}"
let variant name fields = record [ (name, record fields) ]
let optional show = Option.fold ~none:"null" ~some:show

(* Facts *)

let path segments = text (String.concat "/" (List.map (fun segment -> Draw.segments.(Draw.int segment)) segments))
let reference = function TheCharter -> "null" | Id id -> number id

let consent { giver; given_to; guarded_by } =
  list Fun.id [ number giver; number given_to; list number guarded_by.guardians; number guarded_by.quorum ]

let revocation r =
  let right = match r.by_right with
    | Itself -> text "itself"
    | BySponsor consents -> record [ ("sponsor", list consent consents) ]
    | ByGuardians (own, cosigners) -> variant "guardians" [ ("own", consent own); ("cosigners", list number cosigners) ]
    | ByRoots cosigners -> record [ ("roots", list number cosigners) ] in
  record [ ("author", number r.revoker); ("key", number r.target); ("by", right); ("signed", string_of_bool r.revocation_signed) ]

let body author = function
  | Enrollment e ->
      let role = match e.enrolled_role with Admin -> "admin" | Device -> "device" | Subkey -> "subkey" in
      let own = { giver = e.enrolled_key; given_to = author; guarded_by = e.enrolled_guard } in
      variant "enrollment" [ ("consent", consent own); ("role", text role); ("scope", path e.enrolled_scope) ]
  | Roster r -> variant "roster" [ ("team", path r.team); ("version", number r.version); ("members", list number r.members) ]
  | Notice r -> record [ ("notice", revocation r) ]
  | OtherKind -> text "other"

let fact = function
  | Revocation r -> record [ ("revocation", revocation r) ]
  | Tree t ->
      variant "tree" [ ("author", number t.author); ("via", reference t.via); ("says", body t.author t.says); ("signed", string_of_bool t.signed) ]

(* Answers. A fact is named by its place among all those of the case. *)

let places all test = list string_of_int (List.concat (List.mapi (fun i fact -> if test fact then [ i ] else []) all))
let keys test = list number (List.filter test Draw.keys)

let verdicts charter all held =
  let evaluated = evaluate charter held in
  let ask question = question charter held evaluated in
  let accepted = ask accepted in
  let team name = record [
    ("in_force", optional (fun r -> list Fun.id [ number r.version; list number r.members ]) (ask roster_in_force name));
    ("conflicts", list number (List.filter (ask is_in_conflict name) Draw.versions));
    ("allowed", keys (fun key -> ask is_allowed key name)) ] in
  record [
    ("live", places all (function Tree t -> ask is_live t | Revocation _ -> false));
    ("revoked", keys (ask is_revoked));
    ("revoked_by_the_accepted", keys (is_revoked charter accepted (evaluate charter accepted)));
    ("trusted", keys (ask is_trusted));
    ("teams", list team Draw.paths) ]

let device charter all held =
  record [
    ("holds", places all (fun fact -> List.mem fact held));
    ("valid", places all (is_valid charter held (evaluate charter held)));
    ("verdicts", verdicts charter all held) ]

let agreement charter own peer =
  let evaluated = evaluate charter own and evaluated_peer = evaluate charter peer in
  let ask question = question charter own evaluated in
  let grant ancestry =
    let own = List.hd ancestry in
    list Fun.id [ number own.holder; reference own.source; string_of_bool (ask agrees_down peer evaluated_peer ancestry) ] in
  let team name =
    let lowest = Option.fold ~none:O ~some:(fun r -> r.version) (ask roster_in_force name) in
    string_of_bool (ask agrees_on_team peer evaluated_peer name lowest) in
  record [ ("grants", list grant (List.sort_uniq compare (ask trusted_ancestries))); ("teams", list team Draw.paths) ]

let case seed =
  Draw.start_at seed;
  let charter, all = Draw.world () in
  let part = Draw.part (Draw.pick [ 60; 85; 95 ]) all in
  let compacted = compacted charter part (evaluate charter part) in
  let missing = List.filter (fun fact -> not (List.mem fact part)) all in
  Corners.count charter all;
  record [
    ("seed", string_of_int seed);
    ("roots", list number charter.roots);
    ("root_quorum", number charter.root_quorum);
    ("keys", string_of_int (List.length Draw.keys));
    ("teams", list path Draw.paths);
    ("facts", list fact all);
    ("whole", device charter all all);
    ("part", device charter all part);
    ("whole_agrees", agreement charter all part);
    ("part_agrees", agreement charter part all);
    ("compacted_and_completed", verdicts charter all (compacted @ missing)) ]

let () =
  let first = int_of_string Sys.argv.(1) and count = int_of_string Sys.argv.(2) in
  for seed = first to first + count - 1 do print_endline (case seed) done;
  if not (Corners.report ()) then (prerr_endline "Some corner was not reached."; exit 1)
