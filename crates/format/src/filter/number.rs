//! Values that are numbers: decimal, with any sign, fraction and exponent, compared exactly.

use std::cmp::Ordering;

/// The `f64` nearest to `text`, if that is a number. Rounding keeps order, but may make a tie.
pub fn nearest(text: &[u8]) -> Option<f64> {
    let is_numeral = |byte: &u8| matches!(byte, b'0'..=b'9' | b'+' | b'-' | b'.' | b'e' | b'E');
    text.iter().all(is_numeral).then(|| str::from_utf8(text).ok()?.parse().ok())?
}

#[derive(Debug, Clone, Copy)]
pub struct Number<'a> {
    nearest: f64,
    text: &'a [u8],
}

/// A number that many are compared with. It is taken apart once, so that its length doesn't count in each comparison.
#[derive(Debug, Clone, PartialEq)]
pub struct Limit {
    pub nearest: f64,
    sign: i8,
    size: (i64, Vec<u8>),
}

impl Limit {
    pub fn parse(text: &[u8]) -> Option<Self> {
        let number = Number::parse(text)?;
        let (sign, size) = number.exactly();
        Some(Self { nearest: number.nearest, sign, size })
    }
}

impl<'a> Number<'a> {
    pub fn parse(text: &'a [u8]) -> Option<Self> {
        Some(Self { nearest: nearest(text)?, text })
    }

    pub fn compare(self, limit: &Limit) -> Ordering {
        match self.nearest.partial_cmp(&limit.nearest) {
            // Serial numbers, and times in nanoseconds, have more digits than an `f64`.
            Some(Ordering::Equal) | None => {
                let (sign, size) = self.exactly();
                sign.cmp(&limit.sign).then(if sign < 0 {
                    limit.size.cmp(&size)
                } else {
                    size.cmp(&limit.size)
                })
            }
            Some(order) => order,
        }
    }

    /// Its sign, and a size that sorts rightly: the place of the first significant digit, and all of those.
    fn exactly(self) -> (i8, (i64, Vec<u8>)) {
        let mut parts = self.text.split(|byte| b"eE".contains(byte));
        let (mantissa, exponent) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
        let sign_of = |text: &[u8]| if text.starts_with(b"-") { -1 } else { 1 };
        let digits_of = |text: &'a [u8]| text.iter().copied().filter(u8::is_ascii_digit);
        let exponent = i64::from(sign_of(exponent))
            * digits_of(exponent).fold(0, |sum, digit| (10 * sum + i64::from(digit - b'0')).min(1 << 56));

        let whole = digits_of(mantissa.split(|&byte| byte == b'.').next().unwrap_or_default()).count();
        let zeros = digits_of(mantissa).take_while(|&digit| digit == b'0').count();
        let mut digits: Vec<u8> = digits_of(mantissa).skip(zeros).collect();
        while digits.pop_if(|digit| *digit == b'0').is_some() {}
        match digits[..] {
            [] => Default::default(),
            _ => (sign_of(mantissa), (exponent + whole as i64 - zeros as i64, digits)),
        }
    }
}
