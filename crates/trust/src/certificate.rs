//! X.509 certificates: how keys travel to operators, banks and TLS libraries.
//!
//! Kedge trusts a certificate's public key, and the roster, policy and keepers that it signed in.
//! Names and dates are there for TLS clients, so an expired or reissued certificate anchors a
//! recovery as well as the original.

use std::io::{self, Read};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SanType, SignatureAlgorithm, SigningKey,
    SubjectPublicKeyInfo,
};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::{self, PemObject};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;

use crate::{
    Epoch, Error, Fingerprint, Hash, KeeperList, LedgerId, Policy, PublicKey, Result, Roster,
    Scope, ServiceKey, Statement,
};

/// The longest PEM text that is read. A certificate is under a thousandth of it.
const MAX_PEM_LEN: usize = 1 << 20;
const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
const LEDGER_NOTE: &str = "urn:kedge:ledger:";
const ROSTER_NOTE: &str = "urn:kedge:roster:";
const POLICY_NOTE: &str = "urn:kedge:policy:";
const KEEPER_LIST_NOTE: &str = "urn:kedge:keepers:";
const KEEPER_NOTE: &str = "urn:kedge:keeper:";
const IMPORT_NOTE: &str = "urn:kedge:import:";
const NO_IMPORT: &str = "none";
const DRILL_NOTE: &str = "urn:kedge:drill";
const REPLICA_NAME: &str = "Kedge replica";
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// The current identity, as the operator supplied it: the one key that is trusted outright.
#[derive(Clone, Debug)]
pub struct Anchor {
    key: PublicKey,
    pem: Arc<str>,
}

impl Anchor {
    /// Takes the key of the service's certificate in `pem`. Of several that Kedge minted for one
    /// ledger, it takes the newest and forgets the others. Any other choice is refused.
    pub fn from_pem(pem: &[u8]) -> Result<Self> {
        certificate_from_pem(pem)?;
        let text = String::from_utf8_lossy(without_byte_order_mark(pem));
        let starts: Vec<_> = text.match_indices(BEGIN).map(|(at, _)| at).collect();
        if starts.len() <= 1 {
            return Self::from_one(&text);
        }
        let mut anchors = Vec::new();
        for (place, start) in starts.iter().enumerate() {
            let one = &text[*start..starts.get(place + 1).map_or(text.len(), |end| *end)];
            certificate_from_pem(one.as_bytes())?;
            // A key of another type is no service's, as with an authority kept in the same file.
            anchors.extend(Self::from_one(one));
        }
        let epoch = |anchor: &Self| anchor.minted_for().map(|(_, epoch)| epoch);
        let newest = anchors.iter().max_by_key(|anchor| epoch(anchor));
        let outranks = |newest: &Self, other: &Self| {
            let minted = newest.minted_for().zip(other.minted_for());
            newest == other || minted.is_some_and(|(new, old)| new.0 == old.0 && new.1 > old.1)
        };
        newest
            .filter(|newest| anchors.iter().all(|other| outranks(newest, other)))
            .cloned()
            .ok_or_else(|| {
                Error::Certificate(format!(
                    "it holds more than one certificate ({}), and none is plainly the service's \
                     newest; leave only that one in the file",
                    starts.len()
                ))
            })
    }

    /// Stands in for the certificate of an identity that files claim, so that those can be read. What
    /// is verified under it proves nothing.
    pub fn unproved(key: PublicKey) -> Self {
        let pem = "".into();
        Self { key, pem }
    }

    fn from_one(pem: &str) -> Result<Self> {
        Ok(Self {
            key: PublicKey::from_certificate_pem(pem.as_bytes())?,
            pem: pem.into(),
        })
    }

    /// The ledger and epoch that the certificate names, unless it was reissued without them. They
    /// are for telling certificates apart, and prove nothing about a ledger.
    pub fn minted_for(&self) -> Option<(LedgerId, Epoch)> {
        let note = self.notes(LEDGER_NOTE, |_| true)?.into_iter().next()?;
        let (ledger, epoch) = note.split_once(":epoch:")?;
        Some((ledger.parse().ok()?, Epoch(epoch.parse().ok()?)))
    }

    /// The hash of the identity's first [`Roster`], if the certificate names one.
    pub fn roster(&self) -> Option<Hash> {
        self.named(ROSTER_NOTE)
    }

    /// The hash of the identity's first [`Policy`], if the certificate names one.
    pub fn policy(&self) -> Option<Hash> {
        self.named(POLICY_NOTE)
    }

    /// The hash of the identity's first [`KeeperList`], if the certificate names one.
    pub fn keepers(&self) -> Option<Hash> {
        self.named(KEEPER_LIST_NOTE)
    }

    /// Where those keepers are, so that a caller with nothing else can ask them for a successor.
    pub fn keeper_urls(&self) -> Vec<String> {
        self.signed_notes(KEEPER_NOTE)
    }

    /// What an order for this identity must name. `None` if only the chain can tell, as when release
    /// 0.5.0 minted the certificate at a recovery.
    pub fn scope(&self) -> Option<Scope> {
        let (ledger, epoch) = self.minted_for()?;
        let import = match self.signed_notes(IMPORT_NOTE).first().map(String::as_str) {
            Some(NO_IMPORT) => None,
            Some(hash) => Some(hash.parse().ok()?),
            None if epoch == Epoch(0) && !self.signed_notes(LEDGER_NOTE).is_empty() => None,
            None => return None,
        };
        Some(Scope {
            ledger,
            import,
            is_drill: !self.signed_notes(DRILL_NOTE).is_empty(),
        })
    }

    fn named(&self, prefix: &str) -> Option<Hash> {
        self.signed_notes(prefix).first()?.parse().ok()
    }

    /// These count only under the certificate's own signature. A fingerprint covers only the key, so
    /// anyone could have changed the rest.
    fn signed_notes(&self, prefix: &str) -> Vec<String> {
        (self.notes(prefix, |own| self.has_signed(own))).unwrap_or_default()
    }

    /// What follows `prefix` in the certificate's alternative names, if the certificate `is_sound`.
    fn notes(
        &self,
        prefix: &str,
        is_sound: impl Fn(&X509Certificate) -> bool,
    ) -> Option<Vec<String>> {
        let der = certificate_from_pem(self.pem.as_bytes()).ok()?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&der).ok()?;
        let names = certificate.subject_alternative_name().ok()??;
        let notes = (names.value.general_names.iter()).filter_map(|name| match name {
            GeneralName::URI(uri) => uri.strip_prefix(prefix),
            _ => None,
        });
        let notes = Vec::from_iter(notes.map(str::to_owned));
        (!notes.is_empty() && is_sound(&certificate)).then_some(notes)
    }

    /// Whether this is, byte for byte, what [`ServiceKey::anchor_in`] makes with its key.
    pub fn is_minted_as(&self, scope: Option<Scope>, named: Named<'_>, epoch: Epoch) -> bool {
        let der = certificate_from_pem(self.pem.as_bytes()).unwrap_or_default();
        x509_parser::parse_x509_certificate(&der).is_ok_and(|(_, own)| {
            let signer = Replayed(self.key, &own.signature_value.data);
            let notes = notes_naming(scope, named, epoch);
            self.has_signed(&own) && *self.pem == self_signed((self.key, &signer), notes)
        })
    }

    /// Whether this identity signed the DER `certificate`.
    pub fn has_issued(&self, certificate: &[u8]) -> bool {
        x509_parser::parse_x509_certificate(certificate).is_ok_and(|(_, it)| self.has_signed(&it))
    }

    fn has_signed(&self, certificate: &X509Certificate) -> bool {
        let signed = certificate.tbs_certificate.as_ref();
        self.key.signed(signed, &certificate.signature_value.data)
    }

    /// The trusted key.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// The trusted key's fingerprint.
    pub fn fingerprint(&self) -> Fingerprint {
        self.key.fingerprint()
    }

    /// The text that was supplied, less any byte-order mark and any other certificates.
    pub fn pem(&self) -> &str {
        &self.pem
    }
}

impl PartialEq for Anchor {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Anchor {}

impl PublicKey {
    /// The key of the first certificate in `pem`, which must be Ed25519.
    pub fn from_certificate_pem(pem: &[u8]) -> Result<Self> {
        Self::from_spki(certificate_spki(&certificate_from_pem(pem)?)?)
    }
}

/// Reads PEM text, but of a wrong file that is huge only enough to refuse it as too large.
pub fn read_pem(source: impl Read) -> io::Result<Vec<u8>> {
    let mut pem = Vec::new();
    source.take(MAX_PEM_LEN as u64 + 1).read_to_end(&mut pem)?;
    Ok(pem)
}

/// The first certificate in `pem`, as DER. Text around it, CRLF and a byte-order mark are fine.
pub fn certificate_from_pem(pem: &[u8]) -> Result<Vec<u8>> {
    if pem.len() > MAX_PEM_LEN {
        return Err(Error::Certificate("it is larger than 1 MiB".into()));
    }
    match CertificateDer::from_pem_slice(without_byte_order_mark(pem)) {
        Ok(der) => Ok(der.to_vec()),
        Err(pem::Error::NoItemsFound) => Err(Error::Certificate(
            "it has no line -----BEGIN CERTIFICATE-----; it must be a certificate in PEM form, \
             saved as ASCII or UTF-8 (not DER, UTF-16 or a private key)"
                .into(),
        )),
        Err(pem::Error::MissingSectionEnd { .. }) => Err(Error::Certificate(
            "it has no -----END line: it is cut short, or has lost its line breaks".into(),
        )),
        Err(_) => Err(Error::Certificate(
            "its PEM block is garbled; copy it again with its line breaks".into(),
        )),
    }
}

/// The fingerprint of the key in a DER certificate, of any key type.
pub fn certificate_fingerprint(der: &[u8]) -> Result<Fingerprint> {
    certificate_spki(der).map(Fingerprint::of_spki)
}

/// The DER `SubjectPublicKeyInfo` in a DER certificate.
pub fn certificate_spki(der: &[u8]) -> Result<&[u8]> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der)
        .map_err(|error| Error::Certificate(format!("it is not X.509 ({error})")))?;
    Ok(certificate.tbs_certificate.subject_pki.raw)
}

/// Whether a DER certificate has the subject that [`ServiceKey::issue_own`] gives.
pub fn certificate_names_replica(der: &[u8]) -> bool {
    x509_parser::parse_x509_certificate(der).is_ok_and(|(_, certificate)| {
        let mut names = certificate.subject().iter_common_name();
        names.any(|name| name.as_str() == Ok(REPLICA_NAME))
    })
}

/// Text without the UTF-8 byte-order mark that some editors put first.
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)
}

impl ServiceKey {
    /// This identity's certificate in PEM form: a CA, valid from 1975 to 4096. The same arguments
    /// always give the same bytes. The ledger and epoch are in it only to tell it from others.
    pub fn certificate(&self, ledger: LedgerId, epoch: Epoch) -> String {
        self.certificate_with([format!("{LEDGER_NOTE}{ledger}:epoch:{epoch}")])
    }

    fn certificate_with(&self, notes: impl IntoIterator<Item = String>) -> String {
        self_signed((self.public(), &self.pair), notes)
    }

    /// This identity as an anchor.
    pub fn anchor(&self, ledger: LedgerId, epoch: Epoch) -> Anchor {
        Anchor {
            key: self.public(),
            pem: self.certificate(ledger, epoch).into(),
        }
    }

    /// This identity as an anchor whose certificate names its first roster, and its first policy if
    /// it has one, so that its holder can follow a recovery.
    pub fn anchor_naming(&self, roster: &Roster, policy: Option<&Policy>, epoch: Epoch) -> Anchor {
        self.anchor_with_keepers(roster, policy, None, epoch)
    }

    /// The same for an identity that may begin with keepers. A certificate holds only ASCII, so a
    /// caller learns any other URL from the list.
    pub fn anchor_with_keepers(
        &self,
        roster: &Roster,
        policy: Option<&Policy>,
        keepers: Option<&KeeperList>,
        epoch: Epoch,
    ) -> Anchor {
        self.anchor_in(None, (roster, policy, keepers), epoch)
    }

    /// The same for a successor, whose certificate also gives the `scope` of its orders.
    pub fn anchor_in(&self, scope: Option<Scope>, named: Named<'_>, epoch: Epoch) -> Anchor {
        let notes = notes_naming(scope, named, epoch);
        Anchor {
            key: self.public(),
            pem: self.certificate_with(notes).into(),
        }
    }

    /// A DER server certificate for a node's own key, which chains to [`ServiceKey::certificate`].
    /// Each host is a DNS name or an IP address.
    pub fn issue(&self, subject_spki_der: &[u8], hosts: &[String]) -> Result<Vec<u8>> {
        self.issue_to("Kedge node", subject_spki_der, hosts)
    }

    /// The same for a replica, which holds this key itself. A client that has no roster to go by
    /// tells it by its name from a mirror, whose key may have been revoked.
    pub fn issue_own(&self, subject_spki_der: &[u8], hosts: &[String]) -> Result<Vec<u8>> {
        self.issue_to(REPLICA_NAME, subject_spki_der, hosts)
    }

    fn issue_to(&self, name: &str, subject_spki_der: &[u8], hosts: &[String]) -> Result<Vec<u8>> {
        let issue = || {
            let mut params = CertificateParams::new(hosts)?;
            params.distinguished_name = common_name(name);
            params.is_ca = IsCa::ExplicitNoCa;
            params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            params.use_authority_key_identifier_extension = true;
            let subject = SubjectPublicKeyInfo::from_der(subject_spki_der)?;
            params.signed_by(&subject, &Issuer::new(authority(self.public()), &self.pair))
        };
        issue()
            .map(|certificate| certificate.der().to_vec())
            .map_err(|error| Error::Certificate(format!("cannot issue one for {hosts:?}: {error}")))
    }
}

/// The first roster, policy and list of keepers that a certificate names.
type Named<'a> = (&'a Roster, Option<&'a Policy>, Option<&'a KeeperList>);

fn notes_naming(
    scope: Option<Scope>,
    (roster, policy, keepers): Named<'_>,
    epoch: Epoch,
) -> Vec<String> {
    let import = scope.map(|scope| match scope.import {
        Some(link) => format!("{IMPORT_NOTE}{link}"),
        None => format!("{IMPORT_NOTE}{NO_IMPORT}"),
    });
    let drill = scope.filter(|it| it.is_drill).map(|_| DRILL_NOTE.into());
    let notes = [
        format!("{LEDGER_NOTE}{}:epoch:{epoch}", roster.ledger),
        format!("{ROSTER_NOTE}{}", roster.hash()),
    ];
    let policy = policy.map(|policy| format!("{POLICY_NOTE}{}", policy.hash()));
    let list = keepers.map(|list| format!("{KEEPER_LIST_NOTE}{}", list.hash()));
    let urls = (keepers.iter().flat_map(|list| &list.keepers))
        .filter(|keeper| keeper.url.bytes().all(|byte| byte.is_ascii_graphic()))
        .map(|keeper| format!("{KEEPER_NOTE}{}", keeper.url));
    let notes = notes.into_iter().chain(policy).chain(list).chain(urls);
    notes.chain(import).chain(drill).collect()
}

fn self_signed(
    (key, signer): (PublicKey, &impl SigningKey),
    notes: impl IntoIterator<Item = String>,
) -> String {
    let mut params = authority(key);
    let name = |note: String| SanType::URI(note.try_into().expect("it is ASCII"));
    params.subject_alt_names = notes.into_iter().map(name).collect();
    let certificate = params.self_signed(signer);
    certificate.expect("the parameters are valid").pem()
}

fn authority(key: PublicKey) -> CertificateParams {
    let mut params = CertificateParams::default();
    let name = format!("Kedge service {:.32}", key.fingerprint());
    params.distinguished_name = common_name(&name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![
        KeyUsagePurpose::KeyCertSign,
        KeyUsagePurpose::DigitalSignature,
    ];
    params
}

/// Stands in for a private key, with the one signature that it is known to have made.
struct Replayed<'a>(PublicKey, &'a [u8]);

impl PublicKeyData for Replayed<'_> {
    fn der_bytes(&self) -> &[u8] {
        &self.0.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl SigningKey for Replayed<'_> {
    fn sign(&self, _: &[u8]) -> std::result::Result<Vec<u8>, rcgen::Error> {
        Ok(self.1.to_vec())
    }
}

/// A key and its self-signed certificate, for a bank, an operator or a node.
#[derive(Clone)]
pub struct Credentials {
    /// The certificate.
    pub certificate_pem: String,
    /// The secret, as PKCS #8.
    pub key_pem: String,
    /// The name under which the ledger records the key.
    pub fingerprint: Fingerprint,
}

/// Mints credentials with an ECDSA P-256 key, which every TLS library can present.
pub fn generate_credentials(name: &str) -> Credentials {
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
        .expect("the system supplies random bytes");
    let mut params = CertificateParams::default();
    params.distinguished_name = common_name(name);
    let certificate = params.self_signed(&key).expect("the parameters are valid");
    Credentials {
        certificate_pem: certificate.pem(),
        key_pem: key.serialize_pem(),
        fingerprint: certificate_fingerprint(certificate.der()).expect("it was just made"),
    }
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}
