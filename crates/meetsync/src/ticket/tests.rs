use super::*;

/// Printed by the first version of the program. Papers lie in safes for years, and posters hang on walls.
const OLD_INVITATION: &str = "meetsync-invitation:7AEBAAAAAAD3BlrJweAMdede35vMttBIMsEdNG7H3Wz5Gu8L6Gmd2AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAazvUQAID0COW5yHMqX1jRjoN17cH-NO_kGs1kprur1xT4_za1C3c53ThlGt709CdpBOsYyxgkcb5dwl3vFR2-aJ8CmczifcGWsnB4Ax1517fm8y20EgywR00bsfdbPka7wvoaZ3YtDJ2oidiIoLO2Kck9yOAhJyfSaE7U2cYPCClYQgqAbZWBNWfjnOwLGdszAgdlDb4pCqISK7YPHgVNX8Jg10tCyDc53ThlGt709CdpBOsYyxgkcb5dwl3vFR2-aJ8CmcziQEg0COW5yHMqX1jRjoN17cH-NO_kGs1kprur1xT4_za1C0BSJ66dQ";
const OLD_REQUEST: &str = "meetsync-request:IFXu7F5gJrdqaoonhT-DoLq1Is4s8taMQu0_34tHa8lPIF0NGeKV2-AxSF8Yq6B9XSwfmzGhO6-3He9ZjciSh61LIFUuEujJTN_wudb2E0zqNu7W5ZRpnANUhqSmsX2DDrxTAABAm3BduZb6jBtGLnrJ10E19CNMm6LZWC5MWYL3AbUMlv1_QGN2iBX9DnbuJdlqqoqN6W0W9rYgPeCFCa_tnp0lCgABIP38Q4BeXhhPq5CBlltLdy2p9DwbGpJsU2RcQOiT9eR7QHcxY6aCnE9CpJ-jcODrWG1h9h7PR8LAUzYV9D3dSjpJmRlCEOaZXdvz7LIMKB5sl9ETydynCHhI00APWX-BaQ7pF3ou";

#[test]
fn old_texts_are_read_and_written_as_they_were() {
    let (invitation, request) =
        (Invitation::parse(OLD_INVITATION).unwrap(), Request::parse(OLD_REQUEST).unwrap());
    assert_eq!((invitation.to_text(), request.to_text()), (OLD_INVITATION.into(), OLD_REQUEST.into()));
    assert!(request.check(invitation.charter().unwrap().id(), request.sponsor).unwrap().is_some());
}

#[test]
fn line_breaks_do_no_harm_but_any_slip_is_caught() {
    for at in 0..OLD_REQUEST.len() {
        let (before, after) = OLD_REQUEST.split_at(at);
        assert!(Request::parse(&format!("{before}\r\n {after}")).is_ok());
        let slip = if after.starts_with('a') { 'b' } else { 'a' };
        assert!(Request::parse(&format!("{before}{slip}{}", &after[1..])).is_err());
        assert!(Request::parse(before).is_err());
    }
}
