use super::*;

fn read(source: impl Read, cells: Cells) -> Result<String> {
    let (mut manifest, mut all) = (Manifest::open(source, cells)?, Vec::new());
    let mut faults = Faults::default();
    let rows = Vec::from_iter(std::iter::from_fn(|| manifest.next_row(&mut faults)));
    faults.into_result()?;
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
        (b"path,k\na,\"1\n2\"\n,x", "row 4: it has no path"),
        (long.as_bytes(), "row 2: column `k`: a tag's value may be at most 1024"),
        (b"path,k\na,\"1\nb,2\n", "row 2: a quote is never closed"),
        (b"path,k\na,Troms\xf8", "row 2: column `k`: `Troms\\xf8` is not UTF-8"),
        (b"path,k\na,\"1,234\"", "row 2: column `k`: the comma in `1,234`"),
        (b"path;k\na;1.234\nb;0,5", "row 2: beside `0,5`, the point in `1.234`"),
        (b"path;k\na;300\nb;2.500", "row 3: the point in `2.500`"),
        (b"path,k\na,\"x\nb,\"y\nc,z", "row 2: a quote is never closed"),
        (b"path,k\na,\"March 5, 2024 9:30 CET\"", "row 2: column `k`: no range would find the date"),
        (b"path,k\na,Sun Mar 31 09:30:00 CEST 2024", "row 2: column `k`: no range would find the date"),
        (b"path,k\na,1-Mar-24", "row 2: column `k`: no range would find the date"),
        (b"path,k\na,01/02/2024", "row 2: the date `01/02/2024` could have"),
        (b"path;k\ra;31.03.24 09:30", "row 2: column `k`: no range would find the date"),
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

/// The values that one column's cells become.
fn stored(cells: &str) -> Result<String> {
    let rows = String::from_iter(cells.split('|').map(|cell| format!("f,\"{cell}\"\n")));
    let tags = read(format!("path,k\n{rows}").as_bytes(), Cells::BySeparator)?;
    Ok(tags.replace("f k=", "").trim_end_matches('|').into())
}

#[test]
fn a_cell_that_no_range_would_find_is_refused_among_numbers_or_dates() {
    let among_numbers = "3009.7 m|11.98-|(11.98)|200m|<0.5|12%|$12|ca. 300|USD 12.50|54.25N|N54.25|54°15'|1'234.5|9.8 m/s2|1/2|10-20|1.234.567|1.0D+03|１２|2024-03-01";
    let among_dates =
        "45352|20240301|2024_03_01|1 août 2024|2024-W09-5|2024-061|1709251200|March 2024|2024-13-01";
    for (good, strays, kind) in [("212.5|7", among_numbers, "numbers"), ("2024-03-01", among_dates, "dates")]
    {
        for stray in strays.split('|') {
            let message = stored(&format!("{stray}|NA|{good}|NA")).unwrap_err().to_string();
            assert!(
                message.starts_with(&format!("row 2: among {kind}, no range would find `{stray}`")),
                "{message}"
            );
        }
    }
    assert_eq!(stored("300|3009.7 m|11.98-|(11.98)").unwrap_err().each().len(), 3);
}

#[test]
fn columns_of_names_and_notes_stay_as_they_are() {
    for cells in [
        "212.5|NA|n/a|-|NaN",
        "7|12|12A|B3|NR-7|13",
        "1.2|1.3|1.2.3|v2.0|2.0-rc1",
        "1234567|9af31c2|a93b00e|12345ab|77c0d1e",
        "good|42|2nd try|cable snapped|redo",
        "2024-03|2024-13|2024-14",
        "2024-03-01|1987|2024-05|unknown|0000:00:00 00:00:00",
        "10 m|20 m",
    ] {
        assert_eq!(stored(cells).unwrap(), cells);
    }
}

#[test]
fn its_column_tells_whether_a_dates_day_comes_first() {
    assert_eq!(
        stored("01/02/2024|31/03/2024|2024:03:01 09:30:00").unwrap(),
        "2024-02-01|2024-03-31|2024-03-01T09:30:00"
    );
    assert_eq!(stored("01/02/2024 1:05 PM|3/31/2024").unwrap(), "2024-01-02T13:05|2024-03-31");
    assert!(stored("01/02/2024|03/03/2024").is_err() && stored("01/02/2024|31/03/2024|03/31/2024").is_err());
    assert!(stored("2024:02:30 09:30:00").is_err() && stored("2024:03:01 09:30:00 CET").is_err());
}

#[test]
fn an_exported_date_is_not_respelled() {
    for value in ["2024:03:01 09:30:00", "01/02/2024"] {
        let cell = shoal_format::spreadsheet::escape(value.as_bytes(), Field::Tag);
        assert_eq!(stored(str::from_utf8(&cell).unwrap()).unwrap(), value);
    }
}

#[test]
fn the_first_twenty_faults_are_reported_in_order_even_of_an_endless_manifest() {
    let judged = |source: &mut dyn Read| {
        crate::Import::open(source, Cells::BySeparator)?.judge(&[])?.collect::<Result<Vec<_>>>()
    };
    let error = judged(&mut &b"path,k\na,1.5\nb,2 m\n../c,3\nd,4,5\n,6\ne,\"7"[..]).err().unwrap();
    let rows = Vec::from_iter(error.each().iter().map(|it| it.to_string()[..5].to_owned()));
    assert_eq!(rows, ["row 4", "row 5", "row 6", "row 7"]);
    let error = judged(&mut &b"path,k\na,1.5\nb,2 m\nd,4,5"[..]).err().unwrap().to_string();
    assert!(error.starts_with("row 3: among numbers") && error.contains("\nrow 4: it has 3"), "{error}");
    let many = format!("path,k\n{}", "a,1,2\n".repeat(100_000));
    let error = judged(&mut many.as_bytes().chain(std::io::repeat(b'\n'))).err().unwrap();
    assert!(matches!(error.each(), [Error::Row { row: 2, .. }, .., Error::Row { row: 21, .. }, Error::More]));
    assert_eq!(judged(&mut &b"path,k\n./a,31.3.2024"[..]).unwrap()[0][0].retag.set[0].value(), b"2024-03-31");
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
