//! Asks a person about something whose consequences depend on the facts.
//!
//! The daemon goes on meeting while she reads. So the consequences are worked out again after her answer, and she is
//! asked anew if they have changed. A handover and a roster conflict do without this, since the library signs those only
//! while the `basis` that was shown still stands.

use super::Context;
use crate::failure::Result;

/// What a command would do now, and how that is put to a person.
pub struct Question<T> {
    pub plan: T,
    /// The consequences, if the question's own text does not have them.
    pub account: String,
    /// Empty if there is nothing to ask.
    pub text: String,
    /// What the answer rests on. It leaves out what may change without a new question.
    pub gist: String,
}

impl<T> Question<T> {
    /// A question all of whose words matter.
    pub fn new(plan: T, text: String) -> Self {
        Self { plan, account: String::new(), gist: text.clone(), text }
    }

    pub fn needless(plan: T) -> Self {
        Self::new(plan, String::new())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AskAnew {
    /// For a revocation, which a thief could otherwise hold up for ever by signing one fact after another.
    Once,
    UntilUnchanged,
}

/// Gives the plan that a person has agreed to. With `yes` nobody is asked, and only the account is printed.
pub fn agree<T>(
    context: &Context,
    yes: bool,
    anew: AskAnew,
    mut look: impl FnMut() -> Result<Question<T>>,
) -> Result<T> {
    let show = |account: &str| {
        if !account.is_empty() {
            context.output.advise(account);
        }
    };
    let (mut asked, mut is_first) = (look()?, true);
    loop {
        show(&asked.account);
        if yes || asked.text.is_empty() {
            return Ok(asked.plan);
        }
        context.output.confirm(&asked.text)?;
        let now = look()?;
        if now.gist == asked.gist || now.text.is_empty() {
            return Ok(now.plan);
        }
        if anew == AskAnew::Once && !is_first {
            context.output.advise("This has CHANGED AGAIN, but a revocation is not held up twice.");
            show(&now.account);
            return Ok(asked.plan);
        }
        context.output.advise("Nothing was done yet, since this has CHANGED while the question was open.");
        (asked, is_first) = (now, false);
    }
}
