import json
import os
import subprocess
import sys
from pathlib import Path

import pytest


def test_a_partition_cuts_just_the_direction_asked_for_and_heals(tmp_path):
    script = Path(__file__).with_name("partitioned_relays.py")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    said = json.loads(subprocess.check_output([sys.executable, script, tmp_path], env=environment))
    if "skipped" in said:
        pytest.skip(said["skipped"])
    assert said["heard"] == ["silence", "hello", "hello", "hello"]
