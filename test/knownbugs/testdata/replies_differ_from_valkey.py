"""Some replies differ from Valkey's in ways that depend on its libraries or on the history of a value.

--control compares similar requests that have none of these differences.
"""

from harness import IS_CONTROL, Connection, run_reproduction, start_valkey


def create_lua_case(source):
    return [("EVAL", source, 0)]


MATH_SOURCE = f"""
local results = {{}}
for index = 1, 500 do results[index] = string.format('%.17g', math.{"sqrt" if IS_CONTROL else "sinh"}(index / 100)) end
return results"""
LENGTH_SOURCE = f"""
local sparse
for _ = 1, {1 if IS_CONTROL else 5000} do sparse = {{[1] = 1, [3] = 3, [4] = 4}} end
return #sparse"""
NEXT_SOURCE = f"""
local row
for index = 1, {1 if IS_CONTROL else 20000} do row = {{}} row.id = index row[3] = 1 end
local empty = {{}}
empty.key = nil
return {{next(empty, 'key')}}"""
CASES = {
    "next of a key that was only set to nil, after thousands of tables": create_lua_case(NEXT_SOURCE),
    "the length of a table with gaps, after thousands of tables": create_lua_case(LENGTH_SOURCE),
    "the last bits of Lua's math functions": create_lua_case(MATH_SOURCE),
    "the digits of a number that a script passes to a command": create_lua_case(
        f"return redis.call('ECHO', {7.5 if IS_CONTROL else 7.898895})"
    ),
    "a negative LIMIT offset in a set that has shrunk": [("ZADD", "set", index, index) for index in range(129)]
    + [("ZREM", "set", 0), ("ZRANGEBYSCORE", "set", "-inf", "+inf", "LIMIT", 1 if IS_CONTROL else -1, 2)],
    "a score of -0 in a set that has shrunk": [("ZADD", "zeros", index, index) for index in range(129)]
    + [("ZREM", "zeros", 0, 1, 2), ("ZADD", "zeros", "0" if IS_CONTROL else "-0", "zero"), ("ZSCORE", "zeros", "zero")],
}


def reproduce(cluster):
    cluster.start_cluster()
    connection, (_, valkey) = Connection(cluster.require_leader().port), start_valkey(25000)
    return [
        name for name, commands in CASES.items() if connection.run_pipeline(commands) != valkey.run_pipeline(commands)
    ]


if __name__ == "__main__":
    run_reproduction(reproduce)
