"""What was broken, and how much was judged: a clean result means little without the second."""
from collections import Counter, defaultdict

SHOWN_OF_EACH = 5


class Findings:
    def __init__(self):
        self.violations = defaultdict(list)
        self.counts = Counter()

    def count(self, what, number=1):
        self.counts[what] += number

    def require(self, holds, promise, where, complaint):
        if not holds:
            self.violations[promise].append(f"{where}: {complaint}")

    def __str__(self):
        lines = [f"{number:>10,}  {what}" for what, number in sorted(self.counts.items())]
        for promise, complaints in self.violations.items():
            lines += [f"VIOLATED {len(complaints)} times: {promise}", *(f"    {each[:600]}" for each in complaints[:SHOWN_OF_EACH])]
        return "\n".join([*lines, f"{sum(map(len, self.violations.values()))} violations"])
