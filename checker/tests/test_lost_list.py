import pytest

from kedge_checker.lost_list import SOUND, LostList
from kedge_checker.program import Result

UNREAD = "this list may not be all: a file is damaged. Keep this disk"


@pytest.mark.parametrize(
    ("status", "code", "message", "verdicts", "is_sound"),
    [
        (0, None, "", [], True),
        (0, None, "", ["lost"], True),
        (0, None, "", ["lost", "may_be_kept"], False),
        (1, "not_checked", "", ["may_be_kept"], True),
        (1, "not_checked", "", ["lost"], False),
        (1, "ledger_damaged", UNREAD, [], True),
        (1, "ledger_damaged", "", [], False),
        (1, "storage_failed", "", [], False),
        (101, None, "", [], False),
    ],
)
def test_the_exit_status_must_fit_the_rows(status, code, message, verdicts, is_sound):
    output = {"error": {"code": code, "message": message}} if code else {}
    listed = LostList(Result(status, output), [{"verdict": verdict} for verdict in verdicts])
    assert (listed.ending == SOUND) == is_sound
