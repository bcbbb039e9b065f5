//! Draws a random sample of a store's revocation markers, in equal shares down the tree.
//!
//! The draw passes over every marker once, and a thief decides how many there are. So it keeps in memory only those
//! that can still be drawn.

use itertools::Itertools;

use crate::store::address::{self, Tier};
use crate::store::{Item, Position, StoreError, Subtree, View};

const MARKERS_PER_PAUSE: usize = 1024;

/// A marker's turn among those of its subtree, its lot, and where it is recorded.
type Drawn = (usize, u64, Position);

/// The positions of up to `most` markers. The subtrees take turns at every level, and within a turn the lowest `lot` is
/// first. A marker without a lot is left out.
pub(crate) fn draw_markers<E: From<StoreError>>(
    view: &View,
    tiers: &[Tier],
    most: usize,
    lot: impl Fn(&Item) -> Option<u64>,
    pause: impl Fn() -> Result<(), E>,
) -> Result<Vec<Position>, E> {
    let markers_in = |tier: &Tier| {
        let mut span = tier.span();
        let batches = std::iter::repeat_with(move || view.next_markers(&mut span));
        batches.take_while(|batch| !batch.as_ref().is_ok_and(Vec::is_empty)).flatten_ok()
    };
    let by_sponsor = tiers.iter().map(markers_in).kmerge_by(|a, b| match (a, b) {
        (Ok(a), Ok(b)) => a.address[1..] < b.address[1..],
        (a, _) => a.is_err(),
    });
    let (mut draw, mut sponsor) = (Draw { most, levels: vec![Vec::new(); 2] }, Subtree::default());
    for (count, mark) in (1..).zip(by_sponsor) {
        let mark = mark?;
        let next = address::chain_at(&mark.address);
        if next != sponsor {
            draw.close_below(next.iter().zip(sponsor.iter()).take_while(|(a, b)| a == b).count());
            draw.levels.resize(next.len() + 2, Vec::new());
            sponsor = next;
        }
        draw.add(lot(&mark).map(|lot| (0, lot, mark.at)));
        if count % MARKERS_PER_PAUSE == 0 {
            pause()?;
        }
    }
    draw.close_below(0);
    Ok(draw.close().map(|(.., at)| at).collect())
}

/// A lot that differs from one meeting to the next.
pub(crate) fn salted_lot(salt: &[u8; 32], mark: &Item) -> u64 {
    u64::from_be_bytes(blake3::keyed_hash(salt, &mark.id.0).as_bytes().as_chunks().0[0])
}

struct Draw {
    most: usize,
    /// What has been drawn in each subtree from the whole network down to the present sponsor's, and last what has been
    /// drawn of that sponsor's own markers.
    levels: Vec<Vec<Drawn>>,
}

impl Draw {
    fn add(&mut self, marks: impl IntoIterator<Item = Drawn>) {
        let level = self.levels.last_mut().expect("the whole network is closed last");
        level.extend(marks);
        if level.len() >= 2 * self.most {
            level.sort_unstable();
            level.truncate(self.most);
        }
    }

    fn close_below(&mut self, depth: usize) {
        while self.levels.len() > depth + 1 {
            let marks = self.close();
            self.add(marks);
        }
    }

    /// The markers of the lowest level, with their turns in the one above.
    fn close(&mut self) -> impl Iterator<Item = Drawn> + use<> {
        let in_order = self.levels.pop().into_iter().flatten().sorted_unstable().take(self.most);
        in_order.enumerate().map(|(turn, (_, lot, at))| (turn, lot, at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_not_held_and_leaves_its_neighbour_a_turn() {
        let mut draw = Draw { most: 8, levels: vec![Vec::new(); 2] };
        for at in 0..1000 {
            draw.add([(0, at, at)]);
            assert!(draw.levels.iter().map(Vec::len).sum::<usize>() < 16);
        }
        draw.close_below(0);
        draw.levels.push(vec![(0, 5000, 5000)]);
        draw.close_below(0);
        assert_eq!(draw.close().map(|(.., at)| at).collect_vec(), [0, 5000, 1, 2, 3, 4, 5, 6]);
    }
}
