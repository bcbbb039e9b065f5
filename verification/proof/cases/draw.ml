(* Draws the facts of one case: mostly valid, many wrong by one detail, and over so few keys that sponsors, guardians
   and versions collide. Nothing here needs to be right, since every answer comes from the model. *)

open Model

let rec nat n = if n = 0 then O else S (nat (n - 1))
let rec int = function O -> 0 | S n -> 1 + int n

(* OCaml's own generator changes between releases, and the cases must not. This is the "minimal standard" one. *)
let state = ref 1
let below n = state := !state * 48271 mod 0x7fffffff; !state mod n
let start_at seed = state := 1 + (Hashtbl.hash seed * 7919 + seed) mod 0x7ffffffe
let percent p = below 100 < p
let pick list = List.nth list (below (List.length list))
let some p = List.filter (fun _ -> percent p)
let first n = List.filteri (fun i _ -> i < n)
let shuffled list = List.map (fun x -> (below 1000, x)) list |> List.sort compare |> List.map snd
let sorted keys = List.sort_uniq (fun a b -> compare (int a) (int b)) keys

(* The names are such that a prefix of the text is not always a prefix of the path. *)
let segments = [| "n"; "a"; "ab"; "s" |]
let paths = List.map (List.map nat) [ []; [ 0 ]; [ 0; 1 ]; [ 0; 2 ]; [ 3 ] ]
let versions = List.init 4 nat
let keys = List.init 16 nat

(* A key under one enrollment, with the consents from its own upwards. *)
type actor = { key : key; under : reference; role : role; scope : path; consents : consent list }

type world = {
  charter : charter;
  is_deep : bool;  (* It grows one long chain, to reach the limit. *)
  revoking : int;  (* About what percentage of its facts are revocations. *)
  lists : key list list;  (* Few, so that one roster is often signed twice. *)
  mutable actors : actor list;  (* Both with the newest first. *)
  mutable facts : fact list;
}

let unguarded = { guardians = []; quorum = O }
let is_root world key = List.mem key world.charter.roots
let above actor = List.map (fun consent -> consent.given_to) actor.consents
let preferring wanted list = match List.filter wanted list with [] -> pick list | some -> pick (if percent 92 then some else list)
let scope_of actor = preferring (fun path -> first (List.length actor.scope) path = actor.scope) paths

let deepest_admin world at_most =
  let depth actor = if actor.role = Admin && List.length actor.consents <= at_most then List.length actor.consents else -1 in
  List.fold_left (fun best actor -> if depth actor > depth best then actor else best) (pick world.actors) world.actors

let guard () =
  let size = pick [ 0; 0; 0; 0; 1; 2; 3; 3; 9; 16 ] in
  let guardians = sorted (first size (shuffled keys)) in
  { guardians; quorum = nat (if size > 8 then pick [ 2; 8 ] else if size = 0 then 0 else 1 + below size) }

let malformed_guard () =
  let size, quorum = pick [ (0, 1); (2, 0); (2, 3); (9, 9); (17, 2) ] in
  { guardians = List.init size nat; quorum = nat quorum }

let sign world actor says =
  let via = if percent 2 then (pick world.actors).under else actor.under in
  let signed = percent 98 in
  let fact = { id = nat (List.length world.facts); author = actor.key; via; says; signed } in
  world.facts <- Tree fact :: world.facts;
  fact

let enroll world =
  let goes_deeper = world.is_deep && percent 75 in
  let sponsor = if goes_deeper then deepest_admin world 8 else preferring (fun actor -> actor.role <> Subkey) world.actors in
  let key = preferring (fun key -> not (is_root world key || List.mem key (sponsor.key :: above sponsor))) keys in
  let role =
    if goes_deeper then Admin
    else if sponsor.role = Device && percent 80 then Subkey
    else pick [ Admin; Admin; Admin; Device; Device; Subkey ] in
  let scope = if percent 50 then sponsor.scope else scope_of sponsor in
  let is_malformed = percent 2 in
  let guard = if is_malformed then malformed_guard () else guard () in
  let fact = sign world sponsor (Enrollment { enrolled_key = key; enrolled_role = role; enrolled_scope = scope; enrolled_guard = guard }) in
  let is_valid = is_valid world.charter world.facts (evaluate world.charter world.facts) (Tree fact) in
  if is_valid || ((not is_malformed) && percent (if List.length sponsor.consents = 8 then 100 else 15)) then
    let consents = { giver = key; given_to = sponsor.key; guarded_by = guard } :: sponsor.consents in
    world.actors <- { key; under = Id fact.id; role; scope; consents } :: world.actors

let sign_roster world =
  let admin = preferring (fun actor -> actor.role = Admin) world.actors in
  let team = if percent 50 && admin.scope <> [] then admin.scope else scope_of admin in
  let version = pick versions in
  let members = pick world.lists in
  ignore (sign world admin (Roster { team; version; members }))

(* The author and the cosigners. The author may be one of the guardians, or only carry their signatures. *)
let quorum_of guard =
  let voters = first (int guard.quorum) (shuffled guard.guardians) in
  let outsiders = List.filter (fun key -> not (List.mem key guard.guardians)) keys in
  match voters with
  | author :: cosigners when outsiders = [] || percent 70 -> (author, cosigners)
  | _ -> (pick outsiders, voters)

let rightful_revocation world victim =
  let by revoker by_right = { revoker; target = victim.key; by_right; revocation_signed = true } in
  match victim.consents with
  | _ when percent 12 -> by victim.key Itself
  | [] ->
      let guardians = List.filter (( <> ) victim.key) world.charter.roots in
      let author, cosigners = quorum_of { guardians; quorum = world.charter.root_quorum } in
      by author (ByRoots cosigners)
  | own :: _ when percent (if own.guarded_by = unguarded then 4 else 60) ->
      let author, cosigners = quorum_of own.guarded_by in
      by author (ByGuardians (own, cosigners))
  | consents ->
      let path = if percent 40 then consents else first (1 + below (List.length consents)) consents in
      by (List.hd (List.rev path)).given_to (BySponsor path)

let spoiled revocation =
  let other = pick keys in
  let spoil cosigners =
    pick [ other :: cosigners; revocation.revoker :: cosigners; first 1 cosigners @ cosigners;
           first (List.length cosigners - 1) cosigners; other :: first (List.length cosigners - 1) cosigners ] in
  match (below 10, revocation.by_right) with
  | 0, _ -> { revocation with target = other }
  | 1, _ -> { revocation with revocation_signed = false }
  | 2, _ | _, Itself -> { revocation with revoker = other }
  | 3, ByGuardians (own, cosigners) -> { revocation with by_right = ByGuardians ({ own with given_to = own.giver }, cosigners) }
  | 4, ByGuardians (_, cosigners) -> { revocation with by_right = ByRoots cosigners }
  | _, ByGuardians (own, cosigners) -> { revocation with by_right = ByGuardians (own, spoil cosigners) }
  | _, ByRoots cosigners -> { revocation with by_right = ByRoots (spoil cosigners) }
  | 3, BySponsor path -> { revocation with by_right = BySponsor (List.tl path) }
  | _, BySponsor path ->
      (* One more consent on top: by a root, to a key that is on the path, a ninth, or now and then a good one. *)
      let top = if percent 50 then other else (pick path).giver in
      let consent = { giver = revocation.revoker; given_to = top; guarded_by = unguarded } in
      { revocation with revoker = top; by_right = BySponsor (path @ [ consent ]) }

let publish world revocation =
  let author = preferring (fun actor -> actor.key = revocation.revoker) (first 8 (shuffled world.actors)) in
  if percent 45 then ignore (sign world author (Notice revocation));
  if percent 75 then world.facts <- Revocation revocation :: world.facts

let revoke world =
  let victim =
    if percent 10 then pick (first 4 (List.rev world.actors))
    else if world.is_deep && percent 60 then deepest_admin world (pick [ 8; 9 ])
    else preferring (fun actor -> actor.consents <> []) world.actors in
  let revocation = rightful_revocation world victim in
  publish world (if percent 45 then spoiled revocation else revocation);
  (* The victim hits back, with a consent that need never have been used. *)
  if percent 10 then
    let consent = { giver = revocation.revoker; given_to = victim.key; guarded_by = unguarded } in
    publish world { revoker = victim.key; target = revocation.revoker; by_right = BySponsor [ consent ]; revocation_signed = true }

let world () =
  let root_count, root_quorum = pick [ (1, 0); (2, 1); (3, 1); (3, 2); (3, 2); (4, 2); (4, 3) ] in
  let roots = List.init root_count nat in
  let is_deep = percent 25 in
  let revoking = pick [ 4; 10; 20; 30 ] in
  let lists = List.map (fun share -> some share keys) [ 30; 50; 80 ] in
  let actors = List.map (fun key -> { key; under = TheCharter; role = Admin; scope = []; consents = [] }) roots in
  let world = { charter = { roots; root_quorum = nat root_quorum }; is_deep; revoking; lists; actors; facts = [] } in
  for step = 1 to 10 + below 50 do
    if step < 5 then enroll world
    else if percent world.revoking then revoke world
    else if percent 60 then enroll world
    else if percent 92 then sign_roster world
    else ignore (sign world (pick world.actors) OtherKind)
  done;
  (world.charter, List.rev world.facts)

(* What one device has. A missing enrollment takes much with it, so mostly it is the others that are missing. *)
let part share = List.filter (function Tree { says = Enrollment _; _ } -> percent ((300 + share) / 4) | _ -> percent share)
