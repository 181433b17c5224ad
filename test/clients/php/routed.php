<?php

// Usage: php routed.php standalone|cluster HOST:PORT OWN_TAG SHARED_TAG CA_FILE TIMEOUT_SECONDS
//
// Runs the operations of router_test.go with phpredis, as node/routed.js does.

declare(strict_types=1);

[, $mode, $address, $ownTag, $sharedTag, $authorityFile, $timeoutSeconds] = $argv;
$tls = $authorityFile === "" ? null : ["cafile" => $authorityFile];
[$host, $port] = explode(":", $address);
[$list, $balance] = ["{$ownTag}list", "{$sharedTag}balance"];
if ($mode === "cluster") {
    $client = new RedisCluster(null, [$address], 0, (float) $timeoutSeconds, false, null, $tls);
} else {
    $client = new Redis();
    $client->connect($tls ? "tls://$host" : $host, (int) $port, 0, null, 0, (float) $timeoutSeconds, $tls ? ["stream" => $tls] : []);
}
while (($line = fgets(STDIN)) !== false) {
    try {
        if (trim($line) === "increment") {
            echo var_export($client->incr("{$ownTag}counter"), true), "\n";
        } elseif (trim($line) === "purchase") {
            $client->watch($balance);
            $value = (int) $client->get($balance);
            echo $client->multi()->set($balance, (string) ($value + 1))->exec() === [true] ? "committed\n" : "aborted\n";
        } elseif ($client instanceof Redis) {
            echo implode(" ", $client->pipeline()->lLen($list)->rPush($list, "a")->lLen($list)->rPush($list, "b")->exec()), "\n";
        } else {
            // RedisCluster has no pipelines.
            echo implode(" ", [$client->lLen($list), $client->rPush($list, "a"), $client->lLen($list), $client->rPush($list, "b")]), "\n";
        }
    } catch (RedisClusterException | RedisException $exception) {
        echo "failed: ", $exception->getMessage(), "\n";
    }
}
