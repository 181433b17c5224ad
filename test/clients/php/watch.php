<?php

// Usage: php watch.php HOST:PORT KEY
//
// Answers the lines "watch" and "commit" with phpredis, as node/watch.js does.

declare(strict_types=1);

[, $seed, $key] = $argv;
$client = new RedisCluster(null, [$seed]);
for ($balance = 0; ($line = fgets(STDIN)) !== false;) {
    try {
        if (trim($line) === "watch") {
            $client->watch($key);
            echo $balance = (int) $client->get($key), "\n";
        } else {
            $client->get($key);
            echo $client->multi()->set($key, (string) ($balance - 30))->exec() === [true] ? "committed\n" : "aborted\n";
        }
    } catch (RedisClusterException | RedisException $exception) {
        fwrite(STDERR, $exception->getMessage() . "\n");
        echo "failed\n";
    }
}
