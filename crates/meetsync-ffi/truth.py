

# What follows is truth.py, which scripts/bindings appends to the module that UniFFI generates.
# Python takes any object as true, so `if device.verdict(key):` would let a revoked key in.
Verdict.__bool__ = lambda self: self.yes
RosterAnswer.__bool__ = lambda self: self.roster is not None
HandoverStatus.__bool__ = lambda self: self.complete
Audit.__bool__ = lambda self: not self.disagreements
Standing.__bool__ = lambda self: self is Standing.TRUSTED
Intake.__bool__ = lambda self: not self.is_REFUSED()
Heard.__bool__ = lambda self: self.is_REVOKED() or self.is_ALREADY_REVOKED()


def _is_no_answer(self):
    raise TypeError(f"{type(self).__name__} is given when stale too, so it is no yes or no; ask is_trusted or is_allowed")


Explanation.__bool__ = _is_no_answer
Status.__bool__ = _is_no_answer
KeySummary.__bool__ = _is_no_answer
TeamView.__bool__ = _is_no_answer


# Nor may an object stand for a person's yes: an owner might return "no", or a coroutine that nobody has run.
def _require_bool(cls, value):
    if not isinstance(value, bool):
        raise TypeError(f"this needs True or False, not {type(value).__name__}")


def _lower_bool(cls, value):
    _require_bool(cls, value)
    return int(value)


_UniffiFfiConverterBoolean.check_lower = classmethod(_require_bool)
_UniffiFfiConverterBoolean.lower = classmethod(_lower_bool)


# Python would go through a string letter by letter, so `keep="north"` would keep five scopes.
def _refuse_strings(converter: typing.Any) -> None:
    check = converter.check_lower

    def check_lower(value: object) -> None:
        if isinstance(value, (str, bytes)):
            raise TypeError(f"this needs a list, not {type(value).__name__}")
        check(value)

    converter.check_lower = staticmethod(check_lower)


for _name, _converter in list(globals().items()):
    if _name.startswith("_UniffiFfiConverterSequence"):
        _refuse_strings(_converter)

# A forked worker would keep the folders locked after the app was killed.
os.register_at_fork(after_in_child=release_inherited_folders)
