//! Columns that are not read, and amounts that are padded.

use super::*;

fn with_column(heading: &str, cells: [&str; 2]) -> String {
    format!(
        "{heading},address,amount\n{},ANN,12.50\n{},BOB,1234.56\n",
        cells[0], cells[1]
    )
}

/// Bugs Z3101 and Z4021. No list has these, in any language.
#[test]
fn a_column_that_is_not_understood_is_named_until_the_payer_says_to_ignore_it() {
    for (heading, cell) in [
        ("Betragsart", "Hundertstel"),
        ("storniert", "ja"),
        ("Freigabe", ""),
        ("支払済み", "はい"),
        ("transaction id", "8841"),
        ("approver name", ""),
        ("net", "9.10"),
        ("cents", "50"),
        ("fee_cents", "1"),
        ("Amount in EUR", "1100"),
        ("code", "K"),
    ] {
        let text = with_column(heading, [cell; 2]);
        let said = payments(&text).expect_err(heading);
        let wanted = ["line 1", heading, "--ignore-column"];
        assert!(wanted.iter().all(|it| said.contains(it)), "{said}");
        assert!(read_bytes(filled(&text).as_bytes(), Kind::Balances).is_err());
        assert!(payments_ignoring(&text, "another").is_err());
        assert_eq!(
            payments_ignoring(&text, &heading.to_uppercase()),
            Ok(clean())
        );
    }
}

#[test]
fn names_numbers_and_notes_need_no_option() {
    for heading in [
        "Full Name",
        "Employee ID",
        "Employee #",
        "customer_email",
        "E-mail",
        "Invoice No.",
        "Cost centre",
        "Department",
        "Memo",
        "Pay period",
        "ID",
    ] {
        assert_eq!(
            payments(&with_column(heading, ["a7", ""])),
            Ok(clean()),
            "{heading}"
        );
    }
}

/// Bug Z5614.
#[test]
fn a_column_about_consent_needs_a_yes_in_every_row() {
    for (heading, yes, others) in [
        (
            "approved",
            "yes",
            &["", "no", "f", "nein", "maybe", "?", "pending"][..],
        ),
        ("Approved?", "t", &["f"]),
        ("include", "1", &["0", "", "-1"]),
        (
            "status",
            "approved",
            &[
                "not approved",
                "",
                "pending",
                "awaiting approval",
                "bezahlt",
            ],
        ),
        ("state", "Not yet paid", &["CT"]),
    ] {
        assert_eq!(payments(&with_column(heading, [yes; 2])), Ok(clean()));
        for other in others {
            let text = with_column(heading, [yes, other]);
            let said = payments(&text).expect_err(&text);
            assert!(
                said.contains("line 3") && said.contains("column 1"),
                "{said}"
            );
            assert_eq!(payments_ignoring(&text, heading), Ok(clean()));
            assert_eq!(
                read_bytes(filled(&text).as_bytes(), Kind::Balances),
                Ok(clean())
            );
        }
    }
    let short = "address,amount,approved\nANN,12.50,yes\nBOB,1234.56\n";
    assert!(payments(short).unwrap_err().contains("line 3"));
}

#[test]
fn an_amount_that_is_given_again_in_cents_must_agree() {
    let said = payments(&with_column("amount_cents", ["1250", "56"])).unwrap_err();
    assert!(said.contains("line 3"), "{said}");
}

#[test]
fn an_ignored_column_still_hides_no_address_and_no_part_of_an_amount() {
    for text in [
        "address,amount,x\nANN,1,BOB",
        "address,amount,x\nANN,1,250.00",
    ] {
        assert!(
            payments_ignoring(text, "x")
                .expect_err(text)
                .contains("line 2")
        );
    }
}

/// Bug Z5217.
#[test]
fn an_amount_that_is_padded_with_zeros_is_refused_whatever_marks_it_has() {
    for amount in [
        "001,250",
        "012.500",
        "000,250",
        "01,250",
        "0012.50",
        "001,250 USD",
    ] {
        let said = payments(&format!("address;amount\nANN;{amount}\n")).expect_err(amount);
        assert!(said.contains("line 2") && said.contains("padded"), "{said}");
    }
    assert_eq!(
        payments("address;amount\nANN;0,250\n").unwrap()[0].amount,
        25
    );
}

/// Bug Z7062. A sheet's checkboxes often have no heading.
#[test]
fn a_column_with_no_word_for_a_heading_may_only_number_the_rows() {
    for heading in ["", "#", "?", "*"] {
        for numbers in [["0", "1"], ["1", "2"], ["7.", "8."], ["5", "0"], ["", ""]] {
            assert_eq!(payments(&with_column(heading, numbers)), Ok(clean()));
        }
        for cells in [
            ["TRUE", "FALSE"],
            ["x", ""],
            ["1", "0"],
            ["1", "1"],
            ["1", ""],
            ["", "1"],
        ] {
            let text = with_column(heading, cells);
            assert!(payments(&text).expect_err(&text).contains("column 1"));
        }
    }
    for note in ["CANCELLED!", "**void**", "<paid>"] {
        let said = payments(&with_column("notes", ["", note])).expect_err(note);
        assert!(said.contains("line 3"), "{said}");
    }
}

/// Bug Z7086.
#[test]
fn a_status_that_is_crossed_out_is_no_yes() {
    for status in [
        "❌ Approved",
        "☐ Approved",
        "Approved ✗",
        "~~approved~~",
        "!approved",
    ] {
        let said = payments(&with_column("status", ["Approved", status])).expect_err(status);
        assert!(said.contains("line 3"), "{said}");
    }
}

/// Bug Z7087.
#[test]
fn ignoring_one_heading_with_no_word_ignores_no_other() {
    for other in ["", "?"] {
        let text = with_column(&format!("#,{other}"), ["A7,TRUE", "B2,FALSE"]);
        assert!(
            payments_ignoring(&text, "#")
                .unwrap_err()
                .contains("column 2")
        );
    }
    assert_eq!(
        payments_ignoring(&with_column("#", ["A7", "B2"]), "#"),
        Ok(clean())
    );
}

/// Bug Z7440.
#[test]
fn a_status_with_any_sign_but_a_joiner_is_no_yes() {
    for status in [
        "[ ] Approved",
        "- [ ] approved",
        "( ) Approved",
        "(approved)",
        "Approved?",
        "Approved*",
        "--approved--",
        "_ approved",
        "ready? to pay",
    ] {
        let said = payments(&with_column("status", ["Approved", status])).expect_err(status);
        assert!(said.contains("line 3"), "{said}");
    }
    let joined = with_column("status", ["READY_TO_PAY", "not-yet paid"]);
    assert_eq!(payments(&joined), Ok(clean()));
}

/// Bug Z7440.
#[test]
fn a_heading_that_asks_something_is_no_name() {
    let text = with_column("Pay period?", ["yes", "no"]);
    assert!(payments(&text).unwrap_err().contains("not understood"));
}

/// Bug Z7441.
#[test]
fn one_option_ignores_one_column() {
    for (ignored, other, cells) in [
        ("Paid #", "Paid?", ["A7,no", "B2,yes"]),
        ("Pay #", "Pay", ["A7,yes", "B2,no"]),
        ("state", "state", ["CT,due", "NY,pending"]),
        ("State", "STATE", ["CT,due", "NY,pending"]),
    ] {
        let text = with_column(&format!("{ignored},{other}"), cells);
        payments_ignoring(&text, ignored).expect_err(&text);
    }
    let unpaid = with_column("Paid #,Paid?", ["A7,no", "B2,"]);
    assert_eq!(payments_ignoring(&unpaid, "paid#"), Ok(clean()));
    payments_ignoring(&with_column("Paid?", ["no", "yes"]), "Paid #").unwrap_err();
    let spaced = with_column("Bank code", ["A7", "B2"]);
    assert_eq!(payments_ignoring(&spaced, "bank_code"), Ok(clean()));
}
