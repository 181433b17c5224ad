"""A healthy cluster must serve all of a slow redis-py pipeline of 201 commands that has a SCRIPT LOAD in its middle.

The control omits SCRIPT LOAD. --large sends 1,000 scripts of under 2 MiB in all, also without it.
"""

import sys

from harness import IS_CONTROL, encode_command, run_reproduction
from redis_py_pipeline_support import SCRIPT, check_pipeline, prepare_pipeline

IS_LARGE = "--large" in sys.argv
COMMAND_COUNT, SCRIPT_SECONDS = 1000 if IS_LARGE else 200, 0.04
PADDING = "x" * (1880 if IS_LARGE else 1000)


def reproduce(cluster):
    pipeline, iteration_count = prepare_pipeline(cluster, SCRIPT_SECONDS)
    for index in range(COMMAND_COUNT):
        pipeline.eval(SCRIPT, 1, "player", iteration_count, PADDING)
        if index == COMMAND_COUNT // 2 and not IS_CONTROL and not IS_LARGE:
            pipeline.script_load("return 1")
    print(sum(len(encode_command(*arguments)) for arguments, _ in pipeline.command_stack), "bytes")
    return check_pipeline(pipeline, COMMAND_COUNT)


run_reproduction(reproduce, controller_count=1)
