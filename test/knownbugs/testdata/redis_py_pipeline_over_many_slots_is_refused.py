"""An idle, healthy cluster refuses part of a redis-py pipeline of 500 scripts of 5 ms on 500 slots.

The control sends the same scripts to one slot.
"""

from harness import IS_CONTROL, run_reproduction
from redis_py_pipeline_support import SCRIPT, check_pipeline, prepare_pipeline

COMMAND_COUNT, SCRIPT_SECONDS = 500, 0.005


def reproduce(cluster):
    pipeline, iteration_count = prepare_pipeline(cluster, SCRIPT_SECONDS)
    for index in range(COMMAND_COUNT):
        pipeline.eval(SCRIPT, 1, f"player:{0 if IS_CONTROL else index}", iteration_count)
    return check_pipeline(pipeline, COMMAND_COUNT)


run_reproduction(reproduce, controller_count=1)
