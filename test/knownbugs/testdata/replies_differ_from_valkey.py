"""Some replies differ from Valkey's: three results of Lua, a negative LIMIT offset, and EXEC after XACK.

--control compares similar requests that have none of these differences.
"""

from harness import IS_CONTROL, Connection, run_reproduction, start_valkey


def create_lua_case(source):
    return [("EVAL", source, 0)]


STREAM_COMMANDS = [
    "XADD stream 1 field value",
    "XGROUP CREATE stream group 0",
    "XREADGROUP GROUP group consumer STREAMS stream >",
    "WATCH stream",
    "XLEN stream" if IS_CONTROL else "XACK stream group 1",
    "MULTI",
    "XLEN stream",
    "EXEC",
]
TABLE_LENGTH_SOURCE = f"""
math.randomseed(1)
local lengths = {{}}
for round = 1, 5000 do
  local values = {{}}
  for step = 1, 12 do
    values[{"step" if IS_CONTROL else "math.random(12)"}] = step
    values[{"13" if IS_CONTROL else "math.random(12)"}] = nil
  end
  lengths[round] = #values
end
return lengths"""
MATH_SOURCE = f"""
local results = {{}}
for index = 1, 500 do results[index] = string.format('%.17g', math.{"sqrt" if IS_CONTROL else "sinh"}(index / 100)) end
return results"""
CASES = {
    "Lua's negative zero": create_lua_case(
        f"local zero = tonumber('0') return tostring(zero * {1 if IS_CONTROL else -1})"
    ),
    "Lua's length of a table with gaps": create_lua_case(TABLE_LENGTH_SOURCE),
    "the last bits of Lua's math functions": create_lua_case(MATH_SOURCE),
    "a negative LIMIT offset": [("ZADD", "set", index, index) for index in range(200)]
    + [("ZRANGEBYSCORE", "set", "-inf", "+inf", "LIMIT", 1 if IS_CONTROL else -1, 2)],
    "EXEC after XACK": [command.split() for command in STREAM_COMMANDS],
}


def reproduce(cluster):
    cluster.start_cluster()
    connection, (_, valkey) = Connection(cluster.require_leader().port), start_valkey(25000)
    return [
        name for name, commands in CASES.items() if connection.run_pipeline(commands) != valkey.run_pipeline(commands)
    ]


if __name__ == "__main__":
    run_reproduction(reproduce)
