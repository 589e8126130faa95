"""Fails when a change to the sources leaves an edit of safety-rules.toml or scripted-rules.toml without a match."""

import tempfile
import tomllib
import unittest
from pathlib import Path

from check_safety_rules import RULES_FILE, SCRIPTED_RULES_FILE, apply_edits


class SafetyRulesTest(unittest.TestCase):
    def test_applies_every_edit(self):
        edits_by_rule = tomllib.loads(RULES_FILE.read_text())
        for rule, removal in tomllib.loads(SCRIPTED_RULES_FILE.read_text()).items():
            edits_by_rule[rule] = removal["edits"]
        for rule, edits in edits_by_rule.items():
            with self.subTest(rule), tempfile.TemporaryDirectory() as directory:
                apply_edits(edits, Path(directory))
                self.assertEqual({path.stem for path in Path(directory).iterdir()}, {edit[0] for edit in edits})
