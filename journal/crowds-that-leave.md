# Two rules for crowds that leave
