<?php

// Usage: php transactions.php HOST:PORT KEY
//
// For each line on standard input, increments KEY twice in one transaction of phpredis. It prints
// the value, and the number of exceptions so far.

declare(strict_types=1);

[, $seed, $key] = $argv;
$client = new RedisCluster(null, [$seed]);
for ($exceptionCount = 0; fgets(STDIN) !== false;) {
    try {
        $value = $client->multi()->incr($key)->incr($key)->exec()[1];
    } catch (RedisClusterException $exception) {
        $value = $exception->getMessage();
        $exceptionCount++;
    }
    echo "$value $exceptionCount\n";
}
