"""The benchmark's callers in Python."""

import json
import os
import subprocess
import sys
from pathlib import Path

from cluster import LAUNCHER

TINY = {
    "graph.entities": 1000,
    "graph.depth": 50,
    "branches.count": 2,
    "branches.main_share": 0.2,
    "separate_clients": 2,
    "commits_per_second": 200,
    "mix.strong": 10,
    "weak_edit.replace_content": 10,
    "weak_edit.remove_link": 15,
    "weak_read.hops": 2,
    "weak_read.upstream_share": 0.2,
    "ramp_seconds": 0,
    "warmup_seconds": 1,
    "seconds": 3,
    "gc": "false",
    "cache_share": "null",
}


def test_paced_callers_pass_the_checks() -> None:
    settings = [f"--set={field}={value}" for field, value in TINY.items()]
    workload = LAUNCHER.parent / "workloads/paced-night.json"
    run = subprocess.run(
        [str(LAUNCHER), "bench", str(workload), "--json", "--python", sys.executable, *settings],
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1] / "src")},
        capture_output=True,
        text=True,
    )
    assert run.returncode == 0, run.stdout + run.stderr
    result = json.loads(run.stdout)
    assert result["checks_passed"]
    assert 0 <= result["scenarios_on_pace_share"] <= 1
