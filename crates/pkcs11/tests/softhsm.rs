//! Bugs Q3, Q4 and Z1820, on the token that `scripts/test-hsm` makes.

use cryptoki::{
    context::Pkcs11,
    object::{Attribute, ObjectClass},
    session::UserType,
    types::AuthPin,
};
use lantern_client::OutsideSigner as _;
use lantern_pkcs11::{Error, Hsm, Place};

const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
const PIN: &str = "123456";

/// Takes the token away for a moment.
fn check_outage(hsm: &mut Hsm) {
    let signature = hsm.sign(b"tea").unwrap();
    let settings = std::path::PathBuf::from(std::env::var_os("SOFTHSM2_CONF").unwrap());
    let [tokens, away] = ["tokens", "away"].map(|it| settings.with_file_name(it));
    std::fs::rename(&tokens, &away).unwrap();
    let has_signed = (0..3).any(|_| hsm.sign(b"tea").is_ok());
    std::fs::rename(&away, &tokens).unwrap();
    assert!(!has_signed);
    assert_eq!(hsm.sign(b"tea").expect("it never came back"), signature);
}

#[test]
#[ignore = "it needs SoftHSM, so `scripts/test-hsm` runs it"]
fn halves_in_an_hsm_that_are_no_pair_have_no_address() {
    let place = |label: &str| Place {
        module: MODULE.into(),
        token: "trial".into(),
        label: label.into(),
    };
    place("hot").generate(PIN).unwrap();
    place("other").generate(PIN).unwrap();
    let mut first = Hsm::open(place("hot"), PIN).unwrap();
    let spare = first.spare().unwrap().sign(b"tea").unwrap();
    assert_eq!(first.sign(b"tea").unwrap(), spare);
    check_outage(&mut first);
    drop(first);
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    assert!(maps.contains("libsofthsm2"), "the library was unloaded");

    let module = Pkcs11::new(MODULE).unwrap();
    let slot = module.get_slots_with_initialized_token().unwrap()[0];
    let session = module.open_rw_session(slot).unwrap();
    let pin = AuthPin::new(PIN.into());
    session.login(UserType::User, Some(&pin)).unwrap();
    let label = |text: &str| Attribute::Label(text.into());
    let private = |text| {
        let wanted = [Attribute::Class(ObjectClass::PRIVATE_KEY), label(text)];
        session.find_objects(&wanted).unwrap()[0]
    };
    session.destroy_object(private("hot")).unwrap();
    (session.update_attributes(private("other"), &[label("hot")])).unwrap();
    assert!(matches!(
        Hsm::open(place("hot"), PIN),
        Err(Error::NoPair(_))
    ));
}
