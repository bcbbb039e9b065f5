//! Progress bars. They show only on a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub fn bar(work: &'static str, total: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:30} {wide_bar} {human_pos}/{human_len}, {eta} left")
        .expect("the template is well-formed");
    ProgressBar::new(total as u64).with_style(style).with_message(work).with_finish(ProgressFinish::AndClear)
}
