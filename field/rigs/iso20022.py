"""ISO 20022 messages between `bank` and `other`, and the gateways that take them."""

import http.client
import json
import subprocess
import uuid
from contextlib import closing
from urllib.parse import urlencode, urlsplit
from xml.etree import ElementTree

from rigs.service import LONG, free_port, program, require

NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:"
# A transfer to a branch INS is held.
BANK, OTHER, BANK_HELD, OTHER_HELD = "BANKDEFF", "OTHRFRPP", "BANKDEFFINS", "OTHRFRPPINS"
AGENTS = f"""agent,bank,account,currency,hold
{BANK},bank,bank,EUR,
{OTHER}XXX,other,other,EUR,
{BANK_HELD},bank,bank,EUR,1h
{OTHER_HELD},other,other,EUR,1h
"""


def new_uetr():
    return str(uuid.uuid4())


def document(kind, root, items, id="m1"):
    header = f"<MsgId>{id}</MsgId><CreDtTm>2025-01-31T09:00:00Z</CreDtTm>"
    if "Sts" not in root:
        header += f"<NbOfTxs>{len(items)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
    content = f"<{root}><GrpHdr>{header}</GrpHdr>{''.join(items)}</{root}>"
    return f'<Document xmlns="{NAMESPACE}{kind}">{content}</Document>'


def agents(**bics):
    return "".join(
        f"<{role}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{role}>"
        for role, bic in bics.items()
    )


def transfer(uetr, amount="1.00", payer=BANK, payee=OTHER, reference="invoice"):
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>{reference}</EndToEndId><UETR>{uetr}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>'
        f"<Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr>{agents(DbtrAgt=payer, CdtrAgt=payee)}"
        "<Cdtr><Nm>A shop</Nm></Cdtr></CdtTrfTxInf>"
    )


def pacs008(*transfers, id="m1"):
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", transfers, id)


def pacs004(uetr, amount, id):
    item = (
        f"<TxInf><RtrId>{id}</RtrId><OrgnlUETR>{uetr}</OrgnlUETR>"
        f'<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>'
        f"{agents(InstgAgt=OTHER, InstdAgt=BANK_HELD)}</TxInf>"
    )
    return document("pacs.004.001.10", "PmtRtr", [item])


def original(uetr, return_id=None):
    of_return = (
        "<OrgnlGrpInf><OrgnlMsgId>m1</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId>"
        f"</OrgnlGrpInf><OrgnlTxId>{return_id}</OrgnlTxId>"
    )
    return f"{of_return if return_id else ''}<OrgnlUETR>{uetr}</OrgnlUETR>"


def pacs028(uetr, return_id=None):
    item = f"<TxInf>{original(uetr, return_id)}</TxInf>"
    return document("pacs.028.001.03", "FIToFIPmtStsReq", [item])


def pacs002(uetr, status, payer=BANK, return_id=None):
    item = f"{original(uetr, return_id)}<TxSts>{status}</TxSts>{agents(InstdAgt=payer)}"
    return document("pacs.002.001.10", "FIToFIPmtStsRpt", [f"<TxInfAndSts>{item}</TxInfAndSts>"])


def case(kind, root, assigner, assignee, content):
    sides = f"<Assgnr>{agents(Agt=assigner)}</Assgnr><Assgne>{agents(Agt=assignee)}</Assgne>"
    header = f"<Assgnmt><Id>c1</Id>{sides}<CreDtTm>2025-01-31T09:00:00Z</CreDtTm></Assgnmt>"
    return f'<Document xmlns="{NAMESPACE}{kind}"><{root}>{header}{content}</{root}></Document>'


def camt056(uetr):
    why = "<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf>"
    content = f"<Undrlyg><TxInf>{original(uetr)}{why}</TxInf></Undrlyg>"
    return case("camt.056.001.08", "FIToFIPmtCxlReq", BANK, OTHER, content)


def camt029(uetr):
    item = f"<TxInfAndSts>{original(uetr)}<TxCxlSts>RJCR</TxCxlSts></TxInfAndSts>"
    content = f"<Sts><Conf>RJCR</Conf></Sts><CxlDtls>{item}</CxlDtls>"
    return case("camt.029.001.09", "RsltnOfInvstgtn", OTHER, BANK, content)


def is_message(item, message):
    return ElementTree.tostring(item[0]) == ElementTree.tostring(ElementTree.fromstring(message))


def text(element, path):
    return element.findtext(".//{*}" + path.replace("/", "/{*}"))


def told(report):
    """Each transaction's status and reason, such as `RJCT AM04`."""
    return [
        " ".join(filter(None, (text(each, "TxSts"), each.findtext(".//{*}Rsn/*"))))
        for each in report.iterfind(".//{*}TxInfAndSts")
    ]


def flags_of(service, bank):
    stem = service.office / ("banks/bank" if bank == "bank" else bank)
    return "--dir", service.office, "--cert", f"{stem}.pem", "--key", f"{stem}.key"


def agents_file(site, content=AGENTS):
    (path := site.dir / f"agents-{uuid.uuid4()}.csv").write_text(content)
    return path


class Gateway:
    def __init__(self, site, service, bank, *flags, agents=AGENTS, timeout=LONG):
        flags += ("--agents", agents_file(site, agents)) if agents else ()
        flags += "--listen", f"127.0.0.1:{free_port()}"
        self.words = [program(), "gateway", "--json", "--timeout", timeout, *flags]
        self.words += flags_of(service, bank)
        self.tls = None
        self.start()
        site.callback(self.kill)

    def start(self):
        self.process = subprocess.Popen(list(map(str, self.words)), stdout=subprocess.PIPE)
        printed = b""
        with self.process.stdout as out:
            while not printed.endswith(b"}\n") and (line := out.readline()):
                printed += line
        require(b'"url"' in printed, f"the gateway did not start: {printed}")
        self.port = urlsplit(json.loads(printed)["url"]).port

    def kill(self):
        self.process.kill()
        self.process.wait()

    def replace(self):
        self.kill()
        self.start()

    def call(self, path, body=None, headers=None):
        status, reply = self.fetch(path, body, headers)
        return status, ElementTree.fromstring(reply)

    def fetch(self, path, body=None, headers=None):
        address = {"host": "127.0.0.1", "port": self.port, "timeout": 2 * LONG}
        if self.tls:
            connection = http.client.HTTPSConnection(**address, context=self.tls)
        else:
            connection = http.client.HTTPConnection(**address)
        with closing(connection):
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            reply = connection.getresponse()
            return reply.status, reply.read()

    def post(self, message, **headers):
        body = message.encode() if isinstance(message, str) else message
        return self.call("/v1/messages", body, headers)

    def send(self, message):
        status, report = self.post(message)
        require(status == 200, f"got {status} {ElementTree.tostring(report)}")
        return told(report)

    def inbox(self, name, cursor=""):
        """The items after `cursor`, and the cursor after them."""
        items = []
        while True:
            status, page = self.call(f"/v1/inbox/{name}?{urlencode({'cursor': cursor})}")
            if status == 503:
                raise ConnectionError(page.attrib)
            require(status == 200, f"got {status} {page.attrib}")
            items, cursor = [*items, *page], page.get("cursor")
            if page.get("more") == "false":
                return items, cursor
