<?php

// Usage: php refusals.php HOST:PORT KEY
//
// For each line on standard input, sends four commands on KEY with phpredis. It prints their results, with "failed" for an exception.

declare(strict_types=1);

[, $seed, $key] = $argv;
$client = new RedisCluster(null, [$seed]);
$commands = ["set" => [$key, "100"], "decrBy" => [$key, 30], "eval" => ["return redis.call('INCR', KEYS[1])", [$key], 1], "get" => [$key]];
while (fgets(STDIN) !== false) {
    foreach ($commands as $method => $arguments) {
        try {
            echo json_encode($client->$method(...$arguments)), " ";
        } catch (RedisClusterException) {
            echo "failed ";
        }
    }
    echo "\n";
}
