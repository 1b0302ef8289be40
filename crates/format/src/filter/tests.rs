use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;
use crate::codec;

/// Whether `k` with this value meets the query, and then also lies where the index is read for it.
fn finds(query: &str, value: &[u8]) -> bool {
    let (filter, tag) = (Filter::parse(query).unwrap(), Tag::new(b"k", value).unwrap());
    assert_eq!((tag.key(), &tag.value()[..]), (&b"k"[..], value));
    for condition in filter.conditions().into_iter().filter(|condition| condition.accepts(tag.as_bytes())) {
        let holds = |ino| {
            let position = crate::catalog::Position::of(&tag, crate::Ino(ino));
            condition.stretches().iter().any(|stretch| stretch.contains(&position))
        };
        assert!(holds(0) && holds(u64::MAX), "{tag} is outside the stretches of {condition}");
    }
    filter.accepts(&[tag])
}

#[test]
fn which_values_each_condition_finds() {
    for (query, found, others) in [
        ("k=5", "5", "5.0|05|55"),
        ("k=5..5", "5|5.0|05|+5|0.5e1|50E-1|5.", "5.01|5 | 5|5m|five|"),
        ("k<10", "9|-100|9.999|.5|1e-400|-1e400", "10|100|nan|-inf|2024-01-01"),
        ("k=-1.5..0", "-1.5|-0|0.0|-.001", "-1.51|1e-400|-15"),
        ("k>0", "1e-400|1e400", "0|-0|-1e-400"),
        ("k>1700000000000000001", "1700000000000000002", "1700000000000000001|1700000000000000000"),
        ("k<-1700000000000000001", "-1700000000000000002", "-1700000000000000001|-1700000000000000000"),
        ("k=..3", "3|-3", "4"),
        (
            "k=2023..2025",
            "2023|2024.5|2023-01-01|2024-03|2025-12-31T23:59:59",
            "2022-12-31|2026-01-01|2025.1",
        ),
        ("k<2025", "2024|-7|2024-12-31|0001-01-01", "2025|2025-01-01|2025-01"),
        ("k>2024", "2024.5|2025-01-01", "2024|2024-12-31"),
        ("k=2023..2024-06", "2023-01-01|2024-06-30", "2022-12-31|2024-07-01"),
        ("k>=20240301", "20240301|3e9|2024-03-01|2025-01-01", "20240229|2024-02-29"),
        ("k<=99999999", "5", "2024-01-01"),
        ("k=12*", "12|123|12.5|12e3|12a|12\0", "1|012|-12|13"),
        ("k=-*", "-|-1|-x", "1"),
        ("k='a b'*", "a b|a b c", "a|ab"),
        (r"k='\x00'*", "\0|\0\x01abcd", "1|"),
        ("has k", "|1|x|\0", ""),
        ("has(kk)", "", "1|x"),
        ("k != x", "y|1", "x"),
        ("j != x", "", "x|y"),
        (
            "k=2024-03-01..2024-03-02",
            "2024-03-01|2024-03-02T23:59:59.9|2024-03-02 12:00",
            "2024-03-03|20240301|2024-03-01x",
        ),
        (
            "k=2024-02..2024-02",
            "2024-02|2024-02-29|2024-01-31T23:00-02:00|2024-03-01T01:00+02",
            "2024-03-01|2024-02-30|2024-03",
        ),
        ("k>2024-03-01", "2024-03-02|9999-12-31", "2024-03-01T23:00Z|2025"),
        ("k<2024-03-01T12:00+01:00", "0000-01-01|2024-03-01|2024-03-01T10:59:59Z", "2024-03-01T11:00|1"),
        (
            "k>2016-12-31T23:59:59.5Z and k<2017-01-01",
            "2016-12-31T23:59:60Z|2016-12-31T235960.9|2017-01-01T00:59:60.2+01:00|2016-12-31T23:59:59.6",
            "2016-12-31T23:59:59.4|2016-12-31T23:58:60.9|2017-01-01T00:00:00",
        ),
        ("k=2016-12-31T18:00Z..2016-12-31T18:00Z", "2016-12-31T12-06:00", "2016-12-31T17:59:60"),
        ("k>1969-12-31T23:59:58.5 and k<1969-12-31T23:59:59.5", "1969-12-31T23:59:59", "1969-12-31T23:59:60"),
        ("k=a or k=b and k=c", "a", "b|c"),
        ("NOT (k=a OR k=b) AND k=*", "c", "a|b"),
        ("not not k=and or not=1 or has=1", "and", "not"),
    ] {
        for (values, expected) in
            [(found, true), (others, false)].into_iter().filter(|(all, _)| !all.is_empty())
        {
            values
                .split('|')
                .for_each(|value| assert_eq!(finds(query, value.as_bytes()), expected, "{query}: {value}"));
        }
    }
}

#[test]
fn a_mistake_is_pointed_out() {
    for (query, carets, reason) in [
        ("", "^", "expected a condition"),
        ("a=1 and", "       ^", "expected a condition"),
        ("a=1 and depth", "        ^^^^^", "key=value"),
        ("a=1 b=2", "    ^^^", "`and` or `or`"),
        ("a=1 and (b=2 or c=3", "        ^", "never closed"),
        ("a=1)", "   ^", "closes nothing"),
        ("é='x", "  ^", "never closed"),
        ("a= and b=2", "   ^^^", "expected a value"),
        ("a==1", "  ^", "one `=`"),
        ("a=x*y", "  ^^^", "only end"),
        ("a>=deep", "   ^^^^", "numbers"),
        ("a=170..-170", "  ^^^^^^^^^", "backwards"),
        ("a=2024-03..2023", "  ^^^^^^^^^^^^^", "backwards"),
        ("a=1..2024-01-01", "  ^^^^^^^^^^^^^", "numbers"),
        ("a<2023-02-29", "  ^^^^^^^^^^", "dates"),
        (r"a='\n'", "   ^", "escapes"),
        ("''=1", "^^", "key"),
    ] {
        let error = Filter::parse(query).unwrap_err();
        assert_eq!(error.underline(query.as_bytes()), format!("{query}\n{carets}"));
        assert!(error.why.contains(reason), "{query}: {error}");
    }
    assert!(Filter::parse("(".repeat(1 << 20)).unwrap_err().why.contains("deeply"));
    assert!(Filter::parse("a=1 or ".repeat(64) + "a=1").unwrap_err().why.contains("at most"));
}

fn piece() -> impl Strategy<Value = Vec<u8>> {
    let words = "k|k=|k>|k<=|k!=|k=1| and | or |not |has |(|)|*|..|.|'|\"|\\|\\x|1|-|e9|2024-02|-29|T10:00|Z| |and\
        |@size|@size=|@mtime<|@type=f|@name=|[|]";
    prop_oneof![20 => select(words.split('|').map(Vec::from).collect::<Vec<_>>()), 1 => vec(any::<u8>(), 1)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn any_text_is_refused_at_some_place_or_reads_back_the_same(pieces in vec(piece(), 0..8)) {
        let text = [b"k=".to_vec(), pieces.concat()].concat();
        for text in [&text[..], &text[2..]] {
            match Filter::parse(text) {
                Ok(filter) => {
                    let again = codec::decode::<Filter>(&codec::encode(&filter), "").unwrap();
                    assert_eq!(again.to_string(), filter.to_string());
                    assert_eq!(again.conditions(), filter.conditions());
                }
                Err(error) => assert!(error.underline(text).contains('^')),
            }
        }
    }

    #[test]
    fn any_exact_tag_can_be_spelled(key in vec(piece(), 1..3), value in vec(piece(), 0..4)) {
        if let Ok(tag) = Tag::new(&key.concat(), &value.concat()) {
            let filter = Filter::tags([tag]);
            assert_eq!(Filter::parse(filter.to_string()), Ok(filter));
        }
    }

    #[test]
    fn numbers_compare_exactly_however_they_are_spelled(
        base in any::<i64>(), shift in 0..64u32, steps in [-2..3i128, -2..3], places in [0..25usize, 0..25],
    ) {
        let [a, b] = steps.map(|step| i128::from(base >> shift) + step);
        let spell = |number: i128, places: usize| {
            let digits = format!("{:0>25}", number.unsigned_abs());
            let (whole, fraction) = digits.split_at(25 - places);
            format!("{}{whole}.{fraction}e{places}", if number < 0 { "-" } else { "" })
        };
        let (value, bound) = (spell(a, places[0]), spell(b, places[1]));
        for (sign, expected) in [("<", a < b), ("<=", a <= b), (">", a > b), (">=", a >= b)] {
            assert_eq!(finds(&format!("k{sign}{bound}"), value.as_bytes()), expected);
        }
    }
}

#[test]
fn an_argument_is_a_query_if_it_reads_as_one_and_otherwise_a_plain_tag() {
    let read = |text: &str| Filter::from_argument(text.as_bytes());
    for query in ["k=a*", "k=1..3", "k=ab or qc=bad", "k='a b'", "k = v", "has k", "k!=v"] {
        assert_eq!(read(query), Ok(Filter::parse(query).unwrap()), "{query}");
    }
    for tag in [
        "k=v",
        "k=",
        "k=v ",
        "k=North Sea",
        "k=rock and roll or jazz",
        "k=fish and chips (large)",
        "k=it's",
        "k=a=b",
        "k=../raw",
        "k=..",
        "k=1.2.3..1.2.4",
        "size(m)=3",
    ] {
        assert_eq!(read(tag), Ok(Filter::tags([Tag::parse(tag.as_bytes()).unwrap()])), "{tag}");
    }
    for mistake in [
        "k=a and",
        "k=a and ) b",
        "k=a and j>deep",
        "k=a* and depth",
        "k=a or (has j",
        "(k=a",
        "k>=x",
        "k=3..1",
        "k=2025..2023",
        "k=2024-03-02..2024-03-01",
        "k=2024-02-30..",
        "k=2024-3..2024-6",
        "k=2024/03/01..2024/06/01",
        "has a b",
    ] {
        assert!(matches!(read(mistake), Err(BadArgument::Query(_))), "{mistake}");
    }
    for neither in ["k", "=v", ""] {
        assert!(matches!(read(neither), Err(BadArgument::Tag(_))), "{neither}");
    }
}

#[test]
fn which_attributes_each_condition_finds() {
    let mtime = Some(crate::Timestamp(1_577_836_799_999_999_999));
    let stat = Stat {
        file_type: crate::inode::FileType::Regular,
        size: 1 << 20,
        uid: 1000,
        gid: 50,
        ctime: Some(crate::Timestamp(1_709_251_200_000_000_000)),
        mtime,
        is_offline: false,
    };
    let holds = |query: &str| {
        let filter = Filter::from_argument(query.as_bytes()).unwrap();
        assert_eq!(Filter::parse(filter.to_string()).unwrap(), filter);
        let is_named = |pattern: &NamePattern| Some(pattern.matches(b"\xc3\xa5 (2)\xff.nc"));
        filter.verdict(&|condition| condition.comparison()?.is_met(&stat, is_named)).unwrap()
    };
    let met = r#"@size=1M|@size>1MB|@size>=1048576|@size=0.5m..1MiB|@size<1.5G|@size != 0|@size=..1024k|@uid=1000|@uid>999
        |@gid=50|@gid<1000|@ctime=2024-03-01|@ctime>2020
        |@mtime<2020-01|@mtime=2019|@mtime=2019-12-31|@mtime>2020-01-01T00:59:59+01:00|@type=f|@type!=d|@type=f or k=v
        |@name=*.nc|@name=**|@name='*.nc'|@name=? (2)?.nc|@name="å ("[0-9]*|@name=*"\xff".[!a]c|not @name=*.NC"#;
    met.split('|').for_each(|query| assert!(holds(query.trim()), "{query}"));
    let unmet = r#"@size>1M|@size<1M|@size=1MB|@uid=0..999|@gid=1000|@ctime=2019|@mtime>2019|@mtime>=2020-01|@mtime<1960|@type=l|@type=d and k=v
        |@name=.nc|@name=*.n|@name=??" (2)"*|@name=*"\xfe"*|@name=[*].nc|@name=[[]:a:]|@name=[[.]nc"#;
    unmet.split('|').for_each(|query| assert!(!holds(query.trim()), "{query}"));
}

#[test]
fn an_attribute_is_never_taken_for_a_tag_nor_a_tag_for_an_attribute() {
    let mistakes = "@size=big|@size=|@size=1*|@size=-1|@size=2M..1M|@size=..|@size==1|@mtime>5|@uid=ann|@type=x|@type>f\
        |@name=|@name>a|@name=a/b|@name=[a|@name=[^a]|@name=x[[:digit:]]|@name=[a][!_[:alpha:]]|@name=[[=a=]]|has @size\
        |@gid=staff|@ctime>5|@sizes=1|@inode=1|@size(m)=3|@atime>2020|not @Mtime>2020|has @id|@id=a b|k=v and not @nlink=1";
    for mistake in mistakes.split('|') {
        assert!(matches!(Filter::from_argument(mistake.as_bytes()), Err(BadArgument::Query(_))), "{mistake}");
    }
    let tag = |text: &str| Filter::tags([Tag::parse(text.as_bytes()).unwrap()]);
    for text in ["@size=1", "@gid=1", "@id=1"] {
        assert_eq!(Filter::parse(tag(text).to_string()), Ok(tag(text)));
    }
    for text in ["size=1", "k=@size", "k=@id", "a@b=1"] {
        assert_eq!(Filter::from_argument(text.as_bytes()), Ok(tag(text)));
    }
    assert!(Filter::parse("size>1M").unwrap_err().why.contains("@size"));
}

#[test]
fn a_client_of_the_last_release_still_means_tags_by_keys_that_it_did_not_know() {
    let sent = codec::encode(&Bytes::from("@gid=5 and @id=x and @uid=0"));
    let read = |protocol| release::speaking(protocol, || codec::decode::<Filter>(&sent, ""));
    assert_eq!(read(17).unwrap().to_string(), r#""@gid"=5 and "@id"=x and @uid=0"#);
    assert!(read(18).is_err());
}

#[test]
fn a_column_that_starts_like_an_attribute_is_one_or_is_refused() {
    assert_eq!(Column::named(b"@gid"), Ok(Column::Attribute(Attribute::Gid)));
    assert!(matches!(Column::named(b"@atime"), Err(BadColumns::Attribute(_))));
    assert_eq!(Column::named(b"tag=@atime").unwrap().tag_key(), Some(&b"@atime"[..]));
}

#[test]
fn the_index_is_asked_for_no_less_than_could_match() {
    for (query, asked) in [
        ("a=1 and @uid=0", "a=1"),
        ("a=1 or @uid=0", ""),
        ("not (a=1 and @uid=0)", ""),
        ("b=1 and not (a=1 or @uid=0)", "b=1 and not (a=1)"),
        ("a=1 and @uid=0 or b=1 and not @uid=0", "a=1 or b=1"),
    ] {
        assert_eq!(Filter::parse(query).unwrap().without_attributes().to_string(), asked);
    }
}
