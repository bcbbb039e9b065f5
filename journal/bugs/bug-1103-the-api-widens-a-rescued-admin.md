# Bug 1103: the API gives a rescued admin her sponsor's scope

Status: fixed

**Found by:** comparing the API with the program.

## How it showed
`POST /v1/enrollments` with a rescue request, the role `admin` and no `scope` made a team's admin the admin of all that her rescuer was. The program and the bindings refuse that.

## Fix
The library refuses it where it signs, so batches and Rust callers are covered too. A default scope must lie within every one that the old key had. The role needs no check: the API has no default for it.

## Test
`test_a_rescued_admin_gets_no_wider_scope_by_default`, which fails without the fix.
