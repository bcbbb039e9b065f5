//! QR codes: on the terminal, into an image, and out of one.

use std::io::Cursor;

use image::imageops::{self, FilterType};
use image::{DynamicImage, GrayAlphaImage, GrayImage, ImageFormat, Luma};
use itertools::Itertools;
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};

use crate::failure::{Failure, Result};

const PIXELS_PER_MODULE: u32 = 6;
/// A photo is turned and shrunk step by step, but not below this many pixels across.
const MIN_PIXELS: u32 = 300;
/// The decoder misses codes whose modules are only three or four pixels wide, as in a screenshot. So an image of up to
/// this size gets a second search, enlarged to about this, and at least doubled.
const ENLARGED_PIXELS: u32 = 1500;

pub struct Qr(QrCode);

impl Qr {
    /// Paper gets creased, so it has the medium level of error correction if there is room.
    pub fn of(text: &str) -> Result<Self> {
        let code = |level| QrCode::with_error_correction_level(text, level);
        let too_long = |_| Failure::usage("this is too long for a QR code; carry it as text or in a file");
        code(EcLevel::M).or_else(|_| code(EcLevel::L)).map(Self).map_err(too_long)
    }

    /// With `colors` it is black on white, whatever the terminal's own are.
    pub fn to_text(&self, colors: bool) -> String {
        let (start, end) = if colors { ("\x1b[30;107m", "\x1b[0m") } else { ("", "") };
        self.0.render::<Dense1x2>().build().lines().map(|line| format!("{start}{line}{end}\n")).collect()
    }

    /// Without the white border. A dark module is `#`.
    pub fn to_rows(&self) -> Vec<String> {
        let text = self.0.render().quiet_zone(false).dark_color('#').light_color(' ').build();
        text.lines().map(String::from).collect()
    }

    pub fn to_png(&self) -> Vec<u8> {
        let image =
            self.0.render::<Luma<u8>>().module_dimensions(PIXELS_PER_MODULE, PIXELS_PER_MODULE).build();
        let mut png = Cursor::new(Vec::new());
        image.write_to(&mut png, ImageFormat::Png).expect("a small grey image can be written to memory");
        png.into_inner()
    }
}

pub fn is_image(bytes: &[u8]) -> bool {
    matches!(image::guess_format(bytes), Ok(ImageFormat::Png | ImageFormat::Jpeg))
}

/// The text of the one QR code in a PNG or JPEG image. For a stranger's image, use [`crate::picture::read`].
pub fn read(bytes: &[u8]) -> Result<String> {
    let unreadable = |error| Failure::Usage(format!("the image cannot be read ({error}); copy it again"));
    let image = image::load_from_memory(bytes).map_err(unreadable)?.into_luma_alpha8();
    // The dark squares may be what is transparent.
    let on_black = || {
        image.pixels().any(|pixel| pixel[1] == 0).then(|| {
            let mut laid = on_white(&image, true);
            imageops::invert(&mut laid);
            laid
        })
    };
    let shades = || {
        let laid = [false, true].into_iter().map(|is_inverted| on_white(&image, is_inverted));
        laid.chain(std::iter::once_with(on_black).flatten())
    };
    let codes = shades().flat_map(search).next().ok_or_else(|| {
        Failure::usage(
            "no QR code can be read in the image; take it again, flat and sharp, with its white border",
        )
    })?;
    // A second code may show only at another size. The decoder panics over some patterns, which are then no code.
    let has_another =
        || shades().map(reduced).flat_map(codes_at_each_size).flatten().any(|other| other != codes[0]);
    if !codes.iter().all_equal() || std::panic::catch_unwind(has_another).unwrap_or(false) {
        return Err(Failure::usage("the image has several QR codes; crop it to one"));
    }
    Ok(codes.into_iter().flatten().next().unwrap_or_default())
}

/// The codes at each size at which any can be read.
fn search(image: GrayImage) -> impl Iterator<Item = Vec<Option<String>>> {
    let (width, height) = image.dimensions();
    let times = (ENLARGED_PIXELS / width.max(height).max(1)).max(2);
    let small = (width.max(height) <= ENLARGED_PIXELS).then(|| image.clone());
    let enlarge = move |small| imageops::resize(&small, width * times, height * times, FilterType::Triangle);
    [image]
        .into_iter()
        .chain(small.into_iter().map(enlarge))
        .flat_map(codes_at_each_size)
        .filter(|codes| !codes.is_empty())
}

/// To search all of a large photo takes many seconds.
fn reduced(image: GrayImage) -> GrayImage {
    if image.width().max(image.height()) <= ENLARGED_PIXELS {
        return image;
    }
    DynamicImage::from(image).resize(ENLARGED_PIXELS, ENLARGED_PIXELS, FilterType::Triangle).into_luma8()
}

/// The decoder reads only dark codes on a light ground.
fn on_white(image: &GrayAlphaImage, is_inverted: bool) -> GrayImage {
    GrayImage::from_fn(image.width(), image.height(), |x, y| {
        let [grey, alpha] = image.get_pixel(x, y).0;
        let ink = u16::from(if is_inverted { grey } else { !grey }) * u16::from(alpha) / 255;
        Luma([!(ink as u8)])
    })
}

/// It shrinks the image only when asked for the next size: for a large photo, that takes more memory than is allowed.
fn codes_at_each_size(mut image: GrayImage) -> impl Iterator<Item = Vec<Option<String>>> {
    std::iter::once(codes_in(&image)).chain(std::iter::from_fn(move || {
        let (width, height) = (shrunk(image.width()), shrunk(image.height()));
        (width.min(height) >= MIN_PIXELS).then(|| {
            image = imageops::rotate90(&imageops::resize(&image, width, height, FilterType::Triangle));
            codes_in(&image)
        })
    }))
}

/// The decoder misses some codes at one size and angle that it finds at the next, so the steps are small.
fn shrunk(pixels: u32) -> u32 {
    pixels - pixels / 6
}

/// If any can be read, each other that lies apart from those is `None`.
fn codes_in(image: &GrayImage) -> Vec<Option<String>> {
    let grey = |x, y| image.get_pixel(x as u32, y as u32)[0];
    let mut prepared =
        rqrr::PreparedImage::prepare_from_greyscale(image.width() as usize, image.height() as usize, grey);
    let grids = prepared.detect_grids();
    let (read, unread): (Vec<_>, Vec<_>) = grids
        .iter()
        .map(|grid| grid.decode().map(|(_, text)| (grid.bounds, text)).or(Err(grid.bounds)))
        .partition_result();
    // The squares within a dense code can look like the corners of another.
    let is_apart = |corners: &&_| !read.is_empty() && read.iter().all(|(other, _)| !overlap(corners, other));
    let apart = unread.iter().filter(is_apart).map(|_| None);
    read.iter().map(|(_, text)| Some(text.clone())).chain(apart).collect()
}

/// Whether the upright rectangles around two codes do.
fn overlap(one: &[rqrr::Point; 4], other: &[rqrr::Point; 4]) -> bool {
    let along = |axis: fn(&rqrr::Point) -> i32| {
        one.iter().map(axis).min() <= other.iter().map(axis).max()
            && other.iter().map(axis).min() <= one.iter().map(axis).max()
    };
    along(|point| point.x) && along(|point| point.y)
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use meetsync::fact::FactId;

    use super::*;

    fn noise(ids: u8, seed: u8) -> String {
        let noise: Vec<u8> = (0..ids).flat_map(|n| FactId::of(&[seed, n]).0).collect();
        base64::engine::general_purpose::URL_SAFE_NO_PAD.encode(noise)
    }

    #[test]
    fn images_of_all_sizes_are_read_back() {
        for text in (1..=60).step_by(4).map(|ids| noise(ids, ids)) {
            assert_eq!(read(&Qr::of(&text).unwrap().to_png()).unwrap(), text);
        }
    }

    /// Three revocations, on a laptop's whole screen.
    #[test]
    fn uncropped_screenshots_are_read() {
        for text in (21..=26).map(|ids| noise(ids, 0)) {
            let drawn = Qr::of(&text).unwrap().0.render::<Luma<u8>>().module_dimensions(1, 1).build();
            let (mut screen, mut png) =
                (GrayImage::from_pixel(1280, 720, Luma([240])), Cursor::new(Vec::new()));
            imageops::overlay(
                &mut screen,
                &imageops::resize(&drawn, 352, 352, FilterType::Nearest),
                464,
                200,
            );
            screen.write_to(&mut png, ImageFormat::Png).unwrap();
            assert_eq!(read(png.get_ref()).unwrap(), text);
        }
    }

    /// The console draws a code 328 pixels wide on a small screen, so its modules are of uneven width.
    #[test]
    fn screenshots_of_the_console_are_read() {
        let is_missed = |text: &String| {
            let drawn = Qr::of(text).unwrap().0.render::<Luma<u8>>().module_dimensions(1, 1).build();
            let mut png = Cursor::new(Vec::new());
            imageops::resize(&drawn, 328, 328, FilterType::Nearest)
                .write_to(&mut png, ImageFormat::Png)
                .unwrap();
            read(png.get_ref()).ok().as_ref() != Some(text)
        };
        let tickets = (4..=13).flat_map(|ids| (0..10).map(move |seed| noise(ids, seed)));
        assert_eq!(tickets.filter(is_missed).count(), 0);
    }
}
