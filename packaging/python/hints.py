"""Reads the module that UniFFI generates, and prints its stub (.pyi).

UniFFI's own hints are not enough. It attaches the variants of enums and errors at run time, where a type checker
cannot see them; the fields of errors have no types; and an argument with a default accepts any object.
"""

import ast
import re
import sys
from textwrap import indent

# How UniFFI spells a type in the name of its converter.
CONVERTERS = {
    r"Optional(.+)": "typing.Optional[{}]",
    r"Sequence(.+)": "typing.List[{}]",
    r"String": "str",
    r"Bytes": "bytes",
    r"Boolean": "bool",
    r"U?Int\d+": "int",
}


class Stub:
    def __init__(self, module):
        self.module = module
        self.classes = {}
        for node in of_type(ast.ClassDef, module.body):
            # An error is defined twice: first with its base, then with its variants.
            first = self.classes.setdefault(node.name, node)
            if first is not node:
                first.body += of_type(ast.ClassDef, node.body)
        self.assignments = {ast.unparse(node.targets[0]): node.value for node in of_type(ast.Assign, module.body)}
        self.exported = ast.literal_eval(self.assignments["__all__"])

    def lines(self):
        yield "import datetime\nimport enum\nimport typing"
        yield f"__all__ = {self.exported}"
        for name, value in self.assignments.items():
            if re.fullmatch(r"[A-Z]\w*", name) and name not in self.classes:
                yield f"{name}: typing.TypeAlias = {ast.unparse(value)}"
        for name, node in self.classes.items():
            if name in self.exported:
                yield self.describe_class(name, node, [ast.unparse(base) for base in node.bases])
        for node in of_type(ast.FunctionDef, self.module.body):
            if node.name in self.exported:
                yield describe_function(node)

    def describe_class(self, name, node, bases):
        variants = self.variants(node)
        # What every variant has, such as an error's reason, can be read without knowing the variant.
        each = [set(fields(variant)) for variant in variants.values()]
        body = [describe_docstring(node), *(sorted(set.intersection(*each)) if each else fields(node))]
        if "enum.Enum" in bases:
            body += map(ast.unparse, of_type(ast.Assign, node.body))
        for method in of_type(ast.FunctionDef, node.body):
            if method.name == "__init__" or not method.name.startswith("_"):
                body.append(describe_function(method))
        if f"{name}.__bool__" in self.assignments:
            body.append("def __bool__(self) -> bool: ...")
        body += [self.describe_class(inner, variant, [name]) for inner, variant in variants.items()]
        return f"class {name}({', '.join(bases)}):\n" + indent("\n".join(body), "    ")

    def variants(self, node):
        found = {}
        for target, value in self.assignments.items():
            if target.startswith(f"{node.name}.") and not target.endswith(".__bool__"):
                found[target.removeprefix(f"{node.name}.")] = self.classes[value.id]
        for variant in of_type(ast.ClassDef, node.body):
            self.annotate_error(node.name, variant)
            found[variant.name] = variant
        return found

    def annotate_error(self, error, variant):
        """Takes the types of the fields from the code that decodes the error."""
        calls = of_type(ast.Call, ast.walk(self.classes[f"_UniffiFfiConverterType{error}"]))
        (call,) = (call for call in calls if ast.unparse(call.func) == f"{error}.{variant.name}")
        for argument, read in zip(constructor_arguments(variant), call.args, strict=True):
            argument.annotation = ast.Name(converted_type(read.func.value.id.removeprefix("_UniffiFfiConverter")))


def converted_type(converter):
    if converter.startswith("Type"):
        return converter.removeprefix("Type")
    for pattern, hint in CONVERTERS.items():
        if match := re.fullmatch(pattern, converter):
            return hint.format(*map(converted_type, match.groups()))
    sys.exit(f"hints.py knows no type for the converter {converter}")


def constructor_arguments(node):
    for method in of_type(ast.FunctionDef, node.body):
        if method.name == "__init__":
            return method.args.args[1:] + method.args.kwonlyargs
    return []


def fields(node):
    return [f"{argument.arg}: {describe_type(argument.annotation)}" for argument in constructor_arguments(node)]


def describe_function(node):
    decorators = "".join(f"@{ast.unparse(decorator)}\n" for decorator in node.decorator_list)
    arguments = node.args
    for argument in arguments.args + arguments.kwonlyargs:
        argument.annotation = argument.annotation and ast.Name(describe_type(argument.annotation))
    for default in of_type(ast.Name, arguments.defaults + arguments.kw_defaults):
        default.id = "..."
    for rest in filter(None, [arguments.vararg, arguments.kwarg]):
        rest.annotation = ast.Name("typing.Never")  # An object's own __init__ only raises.
    returns = describe_type(node.returns) if node.returns else "None"
    return f"{decorators}def {node.name}({ast.unparse(arguments)}) -> {returns}:\n    {describe_docstring(node)}"


def describe_type(annotation):
    return re.sub(r"^typing\.Union\[object, (.*)\]$", r"\1", ast.unparse(annotation))


def describe_docstring(node):
    text = ast.get_docstring(node)
    return repr(text) if text else "..."


def of_type(kind, nodes):
    return [node for node in nodes if isinstance(node, kind)]


if __name__ == "__main__":
    print("\n\n".join(Stub(ast.parse(sys.stdin.read())).lines()))
