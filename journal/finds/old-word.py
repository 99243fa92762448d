"""Import this in a script that waits for the verdict that status no longer gives.

"reachable" then stands for its most hopeful report (peers sample the node, and it warns of nothing), and "unreachable" for the warning.
"""
import json
plain_loads = json.loads


def loads(*args, **named):
    value = plain_loads(*args, **named)
    if isinstance(value, dict) and "seatingPrefixes" in value:
        value["reachability"] = "unreachable" if value.get("unconfirmed") else "reachable" if value["seatingPrefixes"] else "unknown"
        advice = value.get("advice", "")
        assert "reach this" not in advice and "Nothing to do:" not in advice, advice
        assert not (value.get("unconfirmed") and value.get("serving")) or "port" in advice, advice
    return value


json.loads = loads
