mod spare_columns;

use super::*;
use lantern_protocol::SecretKey;
use rand::{prelude::*, rngs::StdRng};

const USD: Money = Money {
    decimals: 2,
    asset: "USD",
};
const REFERENCE: &str = "000102030405060708090a0b0c0d0e0f";

fn address(seed: u8) -> Address {
    SecretKey::from_seed(&[seed; 32]).address()
}

/// Puts addresses in place of `ANN` and `BOB`, and a reference in place of `HEX`.
fn filled(text: &str) -> String {
    let text = text.replace("ANN", &address(1).to_string());
    text.replace("BOB", &address(2).to_string())
        .replace("HEX", REFERENCE)
}

fn read_bytes(bytes: &[u8], kind: Kind) -> Result<Vec<Row>, String> {
    read(bytes, "test.csv".as_ref(), kind, USD, &[], Ok).map_err(|error| format!("{error:#}"))
}

fn payments(text: &str) -> Result<Vec<Row>, String> {
    read_bytes(filled(text).as_bytes(), Kind::Payments)
}

/// As with `--ignore-column`.
fn payments_ignoring(text: &str, heading: &str) -> Result<Vec<Row>, String> {
    let (text, waived) = (filled(text), [heading.to_owned()]);
    read(
        text.as_bytes(),
        "test.csv".as_ref(),
        Kind::Payments,
        USD,
        &waived,
        Ok,
    )
    .map_err(|error| format!("{error:#}"))
}

fn clean() -> Vec<Row> {
    let row = |seed, amount| Row {
        address: address(seed),
        amount,
        reference: None,
    };
    vec![row(1, 1250), row(2, 123_456)]
}

#[test]
fn a_file_as_spreadsheets_save_it_reads_as_a_clean_one() {
    for text in [
        "ANN,12.50\nBOB,1234.56",
        "address,amount\r\nANN,12.50\r\n\r\nBOB,1234.56\r\n,\r\n,\r\n",
        "address,amount\rANN,12.50\rBOB,1234.56\r",
        "\u{feff}address;amount\nANN;12,50\nBOB;1.234,56\n",
        "address,amount,name\rANN,12.50,Ann\nBOB,1234.56,Bob\r\n",
        "Account:,Operations\nFrom:,BOB\naddress,amount\nANN,12.50\nBOB,1234.56\n",
        "From,To,Amount\nBOB,ANN,12.50\nANN,BOB,1234.56\n",
        "address,amount,note\nANN,12.50,2027\nBOB,1234.56,rent,\n",
        "address,name,amount,Customer ID\nANN,Ann,12.50,7\nBOB,Bob,1234.56,250\n",
        "sep=;\nANN;12,5\nBOB;1 234,56\n",
        "Wallet Address\tAMOUNT (USD)\nANN\t12.50\nBOB\t1'234.56\n",
        "address|amount\nANN|12.50 USD\nBOB|usd 1234.56\n",
        "Wages, January\n\nname,Amount,address,,\nAnn,12.50,ANN,,\n\"Bob\nJr\",\"1,234.56\",BOB,,\n",
        "recipient,address,amount,amount_cents,currency\nAnn,ANN,12.50,1250,usd\nBob,BOB,1234.56,123456,USD\n",
        "\"address\",\"amount\"\r\n\"ANN\",\" 12.50 \"\r\n\"BOB\",\"1234.5600\"\r\n",
    ] {
        assert_eq!(payments(text), Ok(clean()), "{text:?}");
    }
}

#[test]
fn unicode_text_and_names_in_another_encoding_are_read() {
    let text = filled("\u{feff}address\tamount\r\nANN\t12.50\r\nBOB\t1234.56\r\n");
    let wide = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read_bytes(&wide, Kind::Payments), Ok(clean()));

    let text = filled("address,amount,name\nANN,12.50,Zoé\nBOB,1234.56,Noël\n");
    let latin = Vec::from_iter(text.chars().map(|letter| letter as u8));
    assert_eq!(read_bytes(&latin, Kind::Payments), Ok(clean()));
}

#[test]
fn a_reference_is_found_by_its_name_or_in_the_third_column() {
    for text in [
        "ANN,1,HEX",
        "address,amount\nANN,1,HEX",
        "Ref,amount,to\nHEX,1,ANN",
    ] {
        let rows = payments(text).unwrap();
        assert_eq!(rows[0].reference, REFERENCE.parse().ok(), "{text:?}");
    }
}

#[test]
fn a_balance_opens_an_account_but_is_never_paid() {
    let text = filled("Wallet address,Balance\nANN,12.50\nBOB,1234.56\n");
    assert_eq!(read_bytes(text.as_bytes(), Kind::Balances), Ok(clean()));
    assert!(payments(&text).unwrap_err().contains("is named amount"));
}

#[test]
fn whatever_could_pay_wrongly_is_refused_with_its_line_and_cause() {
    for (text, words) in [
        (
            "address,amount_cents\nANN,1250",
            "line 1: none of the columns",
        ),
        ("address,amount (¢)\nANN,1250", "never in cents"),
        ("address,amount_eur\nANN,1250", "is named amount"),
        ("address,customer_id\nANN,1042", "is named amount"),
        ("address,amount,Amount\nANN,1,2", "could hold the amount"),
        (
            "address,amount\nANN,1.000",
            "line 2: \"1.000\" could be thousands",
        ),
        ("address;amount\nANN;2,500", "could be thousands"),
        ("address,amount\nANN,1,000", "no comma outside quotes"),
        (
            "address,amount,note\nANN,1,000,rent",
            "a column 4, which has no heading",
        ),
        (
            "address,amount,unit\nANN,1250,cents",
            "this row is in cents",
        ),
        (
            "address,amount,note\nANN,1,250.00,",
            "line 2: \"250.00\" under \"note\" could be",
        ),
        ("address,amount,note\nANN,1,250.00", "could be the amount"),
        ("address,amount,PAID\nANN,1,250.00", "could be the amount"),
        ("address,amount,id\nANN,12,50,", "could be the amount"),
        (
            "address,name,dept,amount,note\nANN,Lee, Ann,40,12.50,",
            "could be the amount",
        ),
        (
            "address,amount,\"name\nANN,1,\"Ann\nBOB,2,Bob",
            "hides rows",
        ),
        (
            "Account,Destination,Amount\nANN,BOB,1",
            "line 2: column 2 holds another address",
        ),
        (
            "address,amount,Currency code\nANN,1,ISK",
            "this row is in ISK",
        ),
        ("address,amount,in\nANN,1,JPY", "this row is in JPY"),
        (
            "address,amount,memo\nANN,1,'HEX",
            "seems to hold references",
        ),
        (
            "address,amount,memo\nANN,1,=\"HEX\"",
            "seems to hold references",
        ),
        (
            "address,amount,memo\nANN,1,0xHEX",
            "seems to hold references",
        ),
        ("address;amount\nANN;1\u{fffd}234,56", "UTF-8"),
        ("address,amount,memo\nANN,1,HEX", "seems to hold references"),
        (
            "address,amount,note\nANN,1,\"5 inch\nBOB,2,x\n",
            "is not closed",
        ),
        (
            "address,amount\r\nANN,1\r\n\r\nBOB,0.001\r\n",
            "line 4: \"0.001\"",
        ),
        (
            "address,amount\n\n\nANN,\n",
            "line 4: the amount is missing",
        ),
        ("address,amount\nANN,1\nTotal,1", "line 3: \"Total\" is not"),
        ("address,amount\nANN,1.2E+07", "not an amount"),
        ("address,amount\nANN,12.50 EUR", "not an amount"),
        ("address;amount\nANN;12,34,56", "not an amount"),
        ("xANN,1\nBOB,2", "line 1 has no Lantern Pay address"),
        ("Konto;Cent\nANN;1250", "no heading named address"),
        ("PK\u{3}\u{4}\0\0", "save it as CSV"),
        ("address,amount\n", "no rows"),
    ] {
        let said = payments(text).expect_err(text);
        assert!(said.contains(words), "{text:?}: {said}");
    }
}

#[test]
fn three_decimals_are_read_as_such_only_where_the_network_writes_them_so() {
    let money = Money {
        decimals: 3,
        asset: "",
    };
    assert_eq!(money.parse("1.500", true).unwrap(), 1500);
    assert_eq!(money.parse("1.5000", false).unwrap(), 1500);
    assert_eq!(money.parse("1,000,000", true).unwrap(), 1_000_000_000);
    assert!(money.parse("1.500", false).is_err());
    assert!(money.parse("1,500", true).is_err());
}

/// Three rows, typed without care: in any order of columns, with any line endings, and with quotes and last cells forgotten.
fn careless_file(random: &mut StdRng) -> String {
    let separator = *[",", ",", ";", "\t"].choose(random).unwrap();
    let mut order = Vec::from_iter((0..6).filter(|column| *column < 2 || random.random()));
    order.shuffle(random);
    let mut lines = vec![["address", "amount", "name", "team", "note", "remark"]];
    for (address, amounts) in [
        ("ANN", ["12.50", "12,50", "12,5", "12,50 USD", "12,50 €"]),
        (
            "BOB",
            ["1234.56", "1,234.56", "1.234,56", "1 234,56", "1,234.56$"],
        ),
        (
            "ANN",
            [
                "2000000",
                "2,000,000",
                "USD 2,000,000.00",
                "2000000,00",
                "2,000,000 EUR",
            ],
        ),
    ] {
        let mut one_of = |texts: &[&'static str]| match random.random() {
            true => texts[0],
            false => *texts.choose(random).unwrap(),
        };
        lines.push([
            address,
            one_of(&amounts),
            one_of(&["Lee", "Lee, Ann", "Lee; Ann", "Flat 1,2", ""]),
            one_of(&["north", "40", ""]),
            one_of(&["", "rent", "5\" pipe"]),
            "",
        ]);
    }

    let mut file = String::new();
    for line in lines {
        let has_quotes: bool = random.random();
        let cells = order.iter().map(|column| match line[*column] {
            text if has_quotes => format!("\"{}\"", text.replace('"', "\"\"")),
            text => text.into(),
        });
        let line = Vec::from_iter(cells).join(separator);
        file += match random.random() {
            true => line.trim_end_matches(separator),
            false => &line,
        };
        file += ["\n", "\r", "\r\n", "\n\n"].choose(random).unwrap();
    }
    file
}

/// Bug F4.
#[test]
fn whatever_is_done_to_a_files_form_it_pays_the_same_or_nothing() {
    let mut meant = clean();
    meant.push(Row {
        amount: 200_000_000,
        ..meant[0]
    });
    let mut paid = 0;
    for seed in 0..15_000 {
        let file = careless_file(&mut StdRng::seed_from_u64(seed));
        match payments(&file) {
            Ok(rows) => {
                assert_eq!(rows, meant, "{file:?}");
                paid += 1;
            }
            Err(said) => assert!(said.contains("line "), "{file:?}: {said}"),
        }
    }
    assert!(paid > 7_500, "only {paid} files were read");
}

/// Bug Z1432.
#[test]
fn a_doubt_in_a_title_in_an_inner_column_or_before_any_currencys_name_is_refused() {
    for (form, sound, doubtful, words) in [
        (
            ",address,amount,,note\n0,ANN,500,?,x",
            "",
            "cents",
            "has no heading",
        ),
        (
            "Currency:,?\naddress,amount\nANN,500",
            "USD",
            "JPY",
            "line 1: the title names JPY",
        ),
        (
            "address,amount,note\nANN,500,?",
            "250 hours of work",
            "250 kronor",
            "could be the amount",
        ),
    ] {
        assert_eq!(
            payments(&form.replace('?', sound)).unwrap()[0].amount,
            50_000
        );
        let refusal = payments(&form.replace('?', doubtful)).unwrap_err();
        assert!(refusal.contains(words), "{refusal}");
    }
}

/// Bug Z1826.
#[test]
fn a_file_that_breaks_off_or_has_another_unit_in_its_title_is_refused() {
    for (text, words) in [
        ("address,amount\nANN,\"1,25", "not closed"),
        ("All amounts in cents\naddress,amount\nANN,125", "title"),
        ("Amounts in €\naddress,amount\nANN,125", "title"),
        ("Currency: eur\naddress,amount\nANN,125", "title"),
    ] {
        assert!(payments(text).unwrap_err().contains(words), "{text}");
    }
    assert_eq!(payments("ANN,12.50\nBOB,\"1,234.56\""), Ok(clean()));
}

/// Bug Z1826.
#[test]
fn quotation_marks_neither_join_two_numbers_nor_hide_a_row_in_the_title() {
    for (text, words) in [
        ("ANN,\"12\"50", "line 1: the amount goes on"),
        (
            "name;to;amount\n\"A;\nn\";ANN;1\n\nBob;BOB;\"1\" 250\n",
            "line 5: the amount goes on",
        ),
        (
            "\"ANN,12.50\"\naddress,amount\nBOB,1\n",
            "line 1: this may be a row",
        ),
    ] {
        let said = payments(text).expect_err(text);
        assert!(said.contains(words), "{text:?}: {said}");
    }
    let sound = "Paid from ANN on 9 January\nname,to,amount\n\"Ann\" Lee,ANN,\"12.50\" \n\"\"\"Bob\"\"\",BOB,1234.56\n";
    assert_eq!(payments(sound), Ok(clean()));
}

/// Bug Z2021.
#[test]
fn a_file_that_is_cut_anywhere_in_its_last_row_pays_that_the_same_or_nothing() {
    for text in [
        "address,amount,reference\nANN,12.50,HEX\nANN,3,HEX\nBOB,1250.25,HEX",
        "address,amount,note\nANN,12,tea\nBOB,1250,rent",
        "address;amount\nANN;12,50\nANN;3,00\nBOB;1.250,25",
        "ANN,12,HEX\nANN,3,HEX\nBOB,1250,HEX",
        "ANN,12.50\nANN,3.00\nBOB,1250.25",
    ] {
        let (whole, text) = (payments(text).unwrap(), filled(text));
        for end in text.rfind('\n').unwrap() + 2..text.len() {
            let cut = &text[..end];
            assert!(
                payments(cut).ok().is_none_or(|rows| rows == whole),
                "{cut:?}"
            );
        }
    }
    for text in [
        "ANN,12.50\nBOB,12",
        "ANN,5\nBOB,12",
        "to,amount,note\nANN,5,tea\nBOB,12\n",
    ] {
        assert_eq!(payments(text).unwrap()[1].amount, 1200);
    }
}

/// Bug Z2021.
#[test]
fn a_title_may_name_no_money_but_the_networks() {
    let titled = |title| {
        payments(&format!(
            "{title}\naddress,amount\nANN,12.50\nBOB,1234.56\n"
        ))
    };
    for title in [
        "Wages (euros)",
        "Amounts in pence",
        "Wages ¥",
        "₩",
        "All figures are in zorkmids",
        "Currency:,ISK",
        "Wages in thousands",
        "Canadian dollars",
    ] {
        assert!(titled(title).expect_err(title).contains("the title names"));
    }
    for title in [
        "Wages in January",
        "Amounts in USD",
        "Amounts in US dollars",
        "Amounts in $",
        "Business unit: North",
    ] {
        assert_eq!(titled(title), Ok(clean()), "{title}");
    }
}

/// Bug Z3101.
#[test]
fn a_spare_cell_that_changes_what_an_amount_means_is_refused_under_any_heading() {
    let read = |heading, cell| payments(&format!("{heading},address,amount\n{cell},ANN,1250\n"));
    for heading in [
        "amount_unit",
        "Amount Units",
        "note",
        "type",
        "x",
        "Bemerkung",
    ] {
        for cell in [
            "cents",
            "Cents",
            "in cents",
            "USD cents",
            "US cents",
            "¢",
            "1250 cents",
            "minor units",
            "pence",
            "eur",
            "Euros",
            "€",
            "thousands",
            "x100",
            "x 1000",
            "1/100",
            "rent (amount in cents)",
            "Amounts in zorkmids",
            "Canadian dollars",
            "cancelled",
            "Do not pay",
            "PAID",
        ] {
            let said = read(heading, cell).expect_err(&format!("{cell} under {heading}"));
            assert!(
                said.contains("line 2") && said.contains("column 1"),
                "{said}"
            );
        }
    }
    for (heading, cell) in [
        ("amountUnit", "c"),
        ("Unit of amount", "k"),
        ("UOM", "zorkmids"),
        ("Amount in", "hundreds"),
        ("scale", "100"),
        ("decimals", "2"),
        ("amount_exponent", "-2"),
        ("is_cents", "true"),
        ("amount_cents", "1250"),
        ("(in cents)", ""),
        ("debit/credit", "D"),
        ("sign", "-"),
        ("status", "Completed"),
        ("Paid?", "yes"),
        ("approved", "no"),
    ] {
        assert!(read(heading, cell).expect_err(heading).contains("line "));
    }
    assert!(payments("ANN,0000001250\n").unwrap_err().contains("padded"));

    for (heading, cell) in [
        ("Business unit", "North"),
        ("Pay scale", "B3"),
        ("first", "Penny"),
        ("city", "Thousand Oaks"),
        ("note", "a million thanks"),
        ("note", "Lives in Sterling Heights"),
        ("note", "hotel (was 1100 EUR)"),
        ("note", "in USD"),
        ("note", "US dollars"),
        ("note", "paid in January"),
        ("amount_unit", "USD"),
        ("amount_cents", "125000"),
        ("status", "approved"),
        ("debit/credit", "C"),
        ("paid", "no"),
    ] {
        assert_eq!(read(heading, cell).map(|rows| rows[0].amount), Ok(125_000));
    }
}

/// Bug Z2282.
#[test]
fn a_title_is_judged_by_its_units_and_not_by_its_words() {
    let titled = |title| {
        payments(&format!(
            "{title}\naddress,amount\nANN,12.50\nBOB,1234.56\n"
        ))
    };
    for title in [
        "Balances in March",
        "BALANCES IN MARCH",
        "Amounts in Q3 2027",
        "Figures in 2026",
        "Balances in Germany",
        "Amounts in arrears",
        "Values in the ledger",
        "Sterling Cooper payroll",
        "Wages at Pound Lane",
        "Thousand Oaks branch",
        "Paiements récents",
        "Wages over 2,000",
    ] {
        assert_eq!(titled(title), Ok(clean()), "{title}");
    }
    for title in [
        "Balances in March (cents)",
        "Balances in Euro Cents",
        "Balances in Zloty",
        "Balances in zorkmids",
        "Balances in ISK",
        "Euro Payments",
        "Amounts in Euro Berlin",
        "Wages in minor units",
        "Wages (x1000)",
        "Wages in $000s",
        "Beträge in Rappen",
    ] {
        assert!(titled(title).expect_err(title).contains("the title names"));
    }
}

/// Bugs Z4021 and Z4022.
#[test]
fn a_spare_cell_is_judged_by_its_heading_and_all_its_words() {
    let read = |heading, cell| payments(&format!("{heading},address,amount\n\"{cell}\",ANN,12\n"));
    for (heading, cell) in [
        ("is_cents", "1"),
        ("isInCents", "T"),
        ("status", "Paid 2027-01-03"),
        ("status", "Cancelled by customer"),
        ("Payment status", "sent (batch 4)"),
        ("paid_at", "2027-01-03"),
        ("Date paid", "3 Jan"),
        ("Cancelled on", "3 Jan"),
        ("note", "amount is cents, not dollars"),
        ("name", "amounts in cents"),
        ("name", "CANCELLED"),
        ("currency name", "Pound"),
    ] {
        let said = read(heading, cell).expect_err(&format!("{cell} under {heading}"));
        assert!(
            said.contains("line 2") && said.contains("column 1"),
            "{said}"
        );
    }
    for (heading, cell) in [
        ("is_cents", "0"),
        ("status", "to be paid"),
        ("status", "Not yet paid"),
        ("status", "active"),
        ("pay date", "2027-01-03"),
        ("name", "WEI"),
        ("last_name", "YUAN"),
        ("first_name", "Skip"),
        ("surname", "Pound"),
        ("card_type", "debit"),
    ] {
        assert!(read(heading, cell).is_ok(), "{cell} under {heading}");
    }
}

/// Bugs Z4021 and Z4022.
#[test]
fn a_titles_word_is_a_unit_only_where_it_could_be_one() {
    let read = |title| payments(&format!("\"{title}\"\naddress,amount\nANN,12\n"));
    for title in [
        "Amounts have 2 implied decimals",
        "Payroll March (TRY)",
        "Payroll in sat",
        "Payroll (ct)",
        "Amounts: wei",
        "Payroll March Yen",
        "Paid by us in Sterling",
    ] {
        assert!(read(title).expect_err(title).contains("line 1"));
    }
    for title in [
        "Exported Sat 9 Jan 2027",
        "Prepared by Li Wei",
        "Prepared by Mei Yuan",
        "Acme Ltd, Hartford CT",
        "SECOND TRY",
    ] {
        assert!(read(title).is_ok(), "{title}");
    }
}
