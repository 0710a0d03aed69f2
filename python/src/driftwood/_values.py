"""Python's values to and from the gateway's JSON. Both directions go by the heap's declarations."""

from typing import Any

from ._classes import component_for
from ._declarations import Declarations
from ._handles import Handle, Link
from ._reading import Readers
from ._simple import is_plain
from ._writing import Writers
from .errors import BadArgumentError


class Values:
    """Reads and writes the values of one heap or view."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self._declared = Declarations(link)
        self.read = Readers(self._declared)
        self.write = Writers(self._declared)

    def fields(self, where: dict[str, Any], handle: Handle, fields: dict[str, Any]) -> dict[str, Any]:
        """Some fields of an object, by the heap's names. It asks which record that is only if that can matter."""
        spelt = self._declared.once(self._names_with_underscores)
        if spelt.isdisjoint(fields) and all(map(is_plain, fields.values())):
            return {component_for(field, ()): value for field, value in fields.items()}
        record = self.link.gateway.call("recordOf", where | {"handle": self.link.number_of(handle)})
        types = self._declared.records[record]
        if any(component_for(field, types) not in types for field in fields):
            self._declared.read_again()
            types = self._declared.records[record]
        written = {}
        for field, value in fields.items():
            name = component_for(field, types)
            if name not in types:
                raise BadArgumentError(f"{record} has no component called {name!a}, only {', '.join(types)}")
            written[name] = self.write.value(name, types[name], value)
        return written

    def component(self, where: dict[str, Any], handle: Handle, field: str) -> str:
        [name] = self.fields(where, handle, {field: None})
        return name

    def _names_with_underscores(self) -> set[str]:
        return {name for components in self._declared.records.values() for name in components if "_" in name}
