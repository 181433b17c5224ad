<?php

// Usage: php conflicts.php cluster|connection HOST:PORT KEY
//
// Runs the transactions of node/conflicts.js with phpredis.

declare(strict_types=1);

function connectToLeader(RedisCluster $cluster, string $key): Redis
{
    $slot = $cluster->cluster($key, "KEYSLOT", $key);
    foreach ($cluster->cluster($key, "SLOTS") ?: [] as [$first, $last, [$host, $port]]) {
        if ($first <= $slot && $slot <= $last) {
            $connection = new Redis();
            $connection->connect($host, $port);
            return $connection;
        }
    }
    throw new RedisException("no node owns the slot of $key");
}

[, $form, $seed, $key] = $argv;
for ($cluster = null;;) {
    try {
        $cluster ??= new RedisCluster(null, [$seed]);
        $client = $form === "cluster" ? $cluster : connectToLeader($cluster, $key);
        foreach (["violations" => 40, "commits" => 0] as $counter => $writeCount) {
            if ($client->watch($key) === false) {
                break;
            }
            for ($index = 0; $index < $writeCount; $index++) {
                $client->incr($key);
            }
            $client->multi()->incr("$key:$counter")->exec();
        }
    } catch (RedisClusterException | RedisException) {
        $cluster = null;
        usleep(20_000);
    }
}
