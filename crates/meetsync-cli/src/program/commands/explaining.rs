//! Why a key is trusted or not: in words, as a drawing, and with what to do about it.

use itertools::Itertools;
use meetsync::Standing;
use meetsync_admin::{Chain, Explanation};

use super::describe::{self, MAX_SHOWN};
use super::{Context, KeyNames};
use crate::args::Question;
use crate::failure::{Exit, Result};

const LINE_WIDTH: usize = 100;

pub fn explain(context: &Context, Question { key, team }: &Question) -> Result<Exit> {
    let (key, names) = (context.key(key)?, context.names());
    let explanation = context.client()?.explain(key, team.as_ref())?;
    let Explanation { chains, standing, team, stale, .. } = &explanation;

    let mut paragraphs = explanation.in_words(&|key| names.label(key));
    paragraphs.iter_mut().for_each(|words| *words = textwrap::fill(words, LINE_WIDTH));
    paragraphs.extend(chains.iter().map(|chain| draw(&names, chain)));
    paragraphs.extend(deciding_fact(&names, &explanation));
    paragraphs.extend(next_step(&names, &explanation));
    context.output.result(&explanation, &paragraphs.join("\n\n"))?;
    // The same exit as `check`, so that a script which uses this one by mistake is still safe.
    let is_yes = team.as_ref().map_or(*standing == Standing::Trusted, |team| team.allowed);
    Ok(if stale.is_some() { Exit::Stale } else { Exit::of(is_yes) })
}

fn draw(names: &KeyNames, chain: &Chain) -> String {
    let mut is_cut = false;
    let mut lines = chain.links.iter().enumerate().map(|(depth, link)| {
        let (branch, position) = match depth.checked_sub(1) {
            None => (String::new(), "a root".to_owned()),
            Some(indent) => (
                "   ".repeat(indent) + "└─ ",
                describe::position(link.role, &link.scope, link.label.as_ref()),
            ),
        };
        let fate = match &link.revocation {
            Some(revocation) => format!("  ✗ REVOKED by {}", names.label(&revocation.author)),
            None if is_cut => "  ✗ cut off".to_owned(),
            None => String::new(),
        };
        is_cut |= link.revocation.is_some();
        format!("{branch}{}  {position}{fate}", names.nicknames.label(&link.key))
    });
    lines.join("\n")
}

fn deciding_fact(names: &KeyNames, explanation: &Explanation) -> Option<String> {
    let dated = |date| format!("dated {} by its signer", describe::day(date));
    let (what, id) = match (explanation.standing, &explanation.revocation, &explanation.team) {
        (Standing::Revoked | Standing::CutOff, Some(revocation), _) => (
            format!("the revocation of {}, {}", names.label(&revocation.key), dated(revocation.date)),
            revocation.id,
        ),
        (_, _, Some(team)) => {
            let roster = team.roster.as_ref()?;
            (format!("version {} of the roster of {}", roster.version, team.team), roster.id)
        }
        _ => match &explanation.chains.first()?.links[..] {
            [root] => ("the network's charter".to_owned(), root.enrollment),
            links => {
                links.last().map(|own| (format!("its enrollment, {}", dated(own.date)), own.enrollment))?
            }
        },
    };
    Some(format!("The fact that decides is {what}:\n  {id}"))
}

fn next_step(names: &KeyNames, explanation: &Explanation) -> Option<String> {
    match (explanation.standing, &explanation.team) {
        (Standing::Revoked | Standing::CutOff, _) => Some(
            "To bring the device back, a trusted admin runs `meetsync invite`, the device `meetsync rescue`,\n\
             and the admin `meetsync enroll`."
                .into(),
        ),
        (Standing::Trusted, Some(team)) if !team.allowed => {
            Some(format!("To let it in, an admin runs `meetsync roster add {} KEY`.", team.team))
        }
        (Standing::Trusted, None) => {
            let (own, above) = explanation.chains.first()?.links.split_last()?;
            let guardians = &own.guardians;
            let mut ways = above.iter().rev().map(|link| names.label(&link.key)).collect_vec();
            if !guardians.keys.is_empty() {
                let listed = describe::some(names, &guardians.keys, 2 * MAX_SHOWN);
                ways.push(format!("any {} of its guardians: {listed}", guardians.quorum));
            }
            (!ways.is_empty()).then(|| format!("If it is stolen, it can be revoked by\n  {}", ways.join("\n  ")))
        }
        _ => None,
    }
}
