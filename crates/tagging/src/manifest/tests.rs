use super::*;

fn read(source: impl Read, cells: Cells) -> Result<String> {
    let (mut manifest, mut all) = (Manifest::open(source, cells)?, Vec::new());
    let rows = std::iter::from_fn(|| manifest.next_row().transpose()).collect::<Result<Vec<_>>>()?;
    for mut row in rows {
        manifest.settle(&mut row);
        all.extend(row.path);
        for tag in row.retag.set {
            all.extend([b" ", tag.key(), b"=", &tag.value()].concat());
        }
        all.push(b'|');
    }
    Ok(String::from_utf8_lossy(&all).into())
}

#[test]
fn every_way_of_saving_gives_the_same_tags() {
    let clean = "path,lat,site\na,54.25,\"Å, \"\"x\"\"\ny\"\nb c,-3,\n";
    let utf16 = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    let saved: [&[u8]; 9] = [
        clean.as_bytes(),
        clean.trim_end().as_bytes(),
        &utf16,
        &format!("\u{feff}{}", clean.replace('\n', "\r\n")).into_bytes(),
        &format!("\"Casts; by path, 2026\",,\n,,\n\n{clean},,\n \n").into_bytes(),
        "sep=;\nPATH;lat;site\na;54,25;\"Å, \"\"x\"\"\ny\"\n;;\nb c;\u{2212}3;\n".as_bytes(),
        ",lat, Path ,site,@size\n0, 54.25 ,a,\"Å, \"\"x\"\"\ny\",7\n1,-3,b c,,8\n".as_bytes(),
        "path\tlat\ttag=site\ra\t54.25\t\"Å, \"\"x\"\"\ny\"\rb c\t-3\r".as_bytes(),
        "\u{feff}\"path\",\"lat\",\"site\"\n\"a\",\"54.25\",\"Å, \"\"x\"\"\ny\"\n\"b c\",\"-3\",\"\""
            .as_bytes(),
    ];
    for manifest in saved {
        let tags = read(manifest, Cells::BySeparator).unwrap();
        assert_eq!(tags, "a lat=54.25 site=Å, \"x\"\ny|b c lat=-3|", "{}", manifest.escape_ascii());
    }
}

#[test]
fn a_mistake_or_a_doubt_names_its_row_and_its_cause() {
    let long = format!("path,k\na,{}", "x".repeat(1025));
    let cases: [(&[u8], &str); 18] = [
        (b"", "no header"),
        (b"file,k\na,1", "no header"),
        (b"path,k,k\n", "row 1: the header has `k` twice"),
        (b"title\npath,a=b\n", "row 2: column `a=b`"),
        (b"path,k\r\n\r\na,1\r\n\r\nb,1,\r\n", "row 5: it has 3 cells"),
        (b"path,k\na,\"1\n2\"\n,1", "row 4: it has no path"),
        (long.as_bytes(), "row 2: column `k`: a tag's value may be at most 1024"),
        (b"path,k\na,\"1\nb,2\n", "row 2: a quote is never closed"),
        (b"path,k\na,Troms\xf8", "row 2: column `k`: `Troms\\xf8` is not UTF-8"),
        (b"path,k\na,\"1,234\"", "row 2: column `k`: the comma in `1,234`"),
        (b"path;k\na;1.234\nb;0,5", "row 3: column `k`: beside `0,5`, the point in `1.234`"),
        (b"path;k\na;300\nb;2.500", "row 3: the point in `2.500`"),
        (b"path,k\na,\"x\nb,\"y\nc,z", "row 2: a quote is never closed"),
        (b"path,k\na,\"March 5, 2024\"", "row 2: column `k`: no range would find the date"),
        (b"path,k\na,Sun Mar 31 09:30:00 UTC 2024", "row 2: column `k`: no range would find the date"),
        (b"path,k\na,1-Mar-24", "row 2: column `k`: no range would find the date"),
        (b"path,k\na,01/02/2024", "row 2: column `k`: no range would find the date"),
        (b"path;k\ra;31.03.2024 09:30", "row 2: column `k`: no range would find the date"),
    ];
    for (manifest, start) in cases {
        let message = read(manifest, Cells::BySeparator).unwrap_err().to_string();
        assert!(message.starts_with(start), "{message}");
    }
}

#[test]
fn its_column_tells_an_address_from_a_number() {
    let beside = |other: &str, cells| read(format!("path;k\na;1.200.100.150\nb;{other}").as_bytes(), cells);
    assert_eq!(beside("2.500.000.000", Cells::DecimalComma).unwrap(), "a k=1200100150|b k=2500000000|");
    assert_eq!(beside("300", Cells::DecimalComma).unwrap(), "a k=1200100150|b k=300|");
    for cells in [Cells::DecimalComma, Cells::BySeparator] {
        assert_eq!(beside("10.0.0.1", cells).unwrap(), "a k=1.200.100.150|b k=10.0.0.1|");
        assert_eq!(beside("0", cells).unwrap(), "a k=1.200.100.150|b k=0|");
        assert!(beside("10.0.0.1\nc;300", cells).is_err());
    }
    let doubt = beside("300", Cells::BySeparator).unwrap_err().to_string();
    assert!(doubt.starts_with("row 2: among numbers, `1.200.100.150`"), "{doubt}");
}

#[test]
fn a_number_with_spaces_or_no_leading_zero_is_converted_or_refused() {
    let column = |cells: &str| read(format!("path;k\n{cells}").as_bytes(), Cells::BySeparator);
    let converted = column("a;1 234,5\nb;,5\nc;-,25\nd;\u{2212}12 345 678,25");
    assert_eq!(converted.unwrap(), "a k=1234.5|b k=.5|c k=-.25|d k=-12345678.25|");
    assert_eq!(column("a;1 234.5").unwrap(), "a k=1234.5|");
    assert_eq!(column("a;555 123\nb;desk\nc;,").unwrap(), "a k=555 123|b k=desk|c k=,|");
    let doubt = column("a;12 345\nb;300").unwrap_err().to_string();
    assert!(doubt.starts_with("row 2: among numbers, no range would find `12 345`"), "{doubt}");
    assert!(column("a;12 345\nb;0.125").is_err() && column("a;12 345\nb;1234.567").is_err());
    assert_eq!(read(&b"path;k\na;1 234,5"[..], Cells::DecimalPoint).unwrap(), "a k=1 234,5|");
    assert!(read(&b"path,k\na,\"1 234,5\""[..], Cells::BySeparator).is_err());
}

#[test]
fn an_endless_row_is_refused() {
    for byte in *b"x\n" {
        let error = read(b"path,k\na,\"".chain(std::io::repeat(byte)), Cells::BySeparator).unwrap_err();
        assert!(error.to_string().starts_with("row 2: it is longer than 1 MiB"), "{error}");
    }
}

#[test]
fn options_settle_what_is_in_doubt_and_text_stays_text() {
    let manifest = b"path;a;b;c;d;e\nf;1.234;1,234;1.234,5;1,2,3;'=1+1\n";
    for (cells, tags) in [
        (Cells::DecimalComma, "f a=1234 b=1.234 c=1234.5 d=1,2,3 e==1+1|"),
        (Cells::DecimalPoint, "f a=1.234 b=1234 c=1.234,5 d=1,2,3 e==1+1|"),
        (Cells::Verbatim, "f a=1.234 b=1,234 c=1.234,5 d=1,2,3 e==1+1|"),
    ] {
        assert_eq!(read(&manifest[..], cells).unwrap(), tags);
    }
    assert_eq!(read("path;a\nf;1\u{a0}234,5".as_bytes(), Cells::BySeparator).unwrap(), "f a=1234.5|");
    let plain =
        read(&b"path;a;b;c;d\nf;007;10.100.200.100;2024-03-01;1.250\ng;;;;0.125\n"[..], Cells::BySeparator);
    assert_eq!(plain.unwrap(), "f a=007 b=10.100.200.100 c=2024-03-01 d=1.250|g d=0.125|");
    assert!(read(&b"path;d;e\nf;1.250;0.125\n"[..], Cells::BySeparator).is_err());
}
