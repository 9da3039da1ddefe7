"""Each part of the timetable has an office of its own."""

from contextlib import closing
from unittest.mock import MagicMock

from kedge_checker.machines.office import Office, Settings


def test_the_next_part_knows_which_identities_were_real(tmp_path, monkeypatch):
    for name in ("Service", "Stage"):
        monkeypatch.setattr(f"kedge_checker.machines.office.{name}", MagicMock())
    settings = Settings(tmp_path, tmp_path, tmp_path, [], "", "", 0, 0, 0)
    for part, known in enumerate([set(), {"key1"}, {"key1", "key2"}], start=1):
        with closing(Office(settings, part)) as office:
            assert office._disasters.opened == known
            office._disasters.opened.add(f"key{part}")
