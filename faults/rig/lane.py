"""What one test may use. The runner hands it over in the environment."""

import json
import os
from dataclasses import asdict, dataclass

PORTS = 25


@dataclass(frozen=True)
class Lane:
    binary: str
    port: int
    """The first of its PORTS ports."""
    node_cores: list[int]
    load_cores: list[int]
    """Those of the clients and the stores."""
    format_2: str | None
    """A binary of the release that wrote format 2."""
    judges_speed: bool | None
    """Whether the test's verdict on speed counts. None if it is not marked as having one."""

    def environment(self) -> dict[str, str]:
        return {"FAULTS_LANE": json.dumps(asdict(self))}

    @staticmethod
    def from_environment() -> "Lane":
        if "FAULTS_LANE" not in os.environ:
            raise RuntimeError("start these tests with faults/run")
        return Lane(**json.loads(os.environ["FAULTS_LANE"]))
