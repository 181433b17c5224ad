<?php

// Usage: php failures.php HOST:PORT KEY ECHO_CHECK_LIVENESS
//
// Runs the request that each line on standard input names, and prints its result or the first word of its exception.
// The objects have no read timeout, so a wait for a missing reply does not end.

declare(strict_types=1);

[, $seed, $key, $checksLiveness] = $argv;
ini_set("default_socket_timeout", "-1");
ini_set("redis.pconnect.echo_check_liveness", $checksLiveness);
[$host, $port] = explode(":", $seed);
$connection = connectAndSendPipeline($host, (int) $port, $key);
$cluster = new RedisCluster(null, [$seed]);
$cluster->rawCommand($key, "CLIENT", "SETINFO", "LIB-NAME", "phpredis");

function connectAndSendPipeline(string $host, int $port, string $key): Redis
{
    $connection = new Redis();
    $connection->connect($host, $port);
    $connection->pipeline()->exists($key)->exists($key)->exec();
    return $connection;
}

function createClusterOnPooledConnection(string $host, int $port, string $key): RedisCluster
{
    $plain = new Redis();
    $plain->pconnect($host, $port);
    $plain->pipeline()->exists($key)->exists($key)->exec();
    unset($plain);
    return new RedisCluster(null, ["$host:$port"], 0, 0, true);
}

while (($line = fgets(STDIN)) !== false) {
    try {
        echo json_encode(match (trim($line)) {
            "rollback" => connectAndSendPipeline($host, (int) $port, $key)->multi()->set($key, "text")->incr($key)->exec(),
            "cluster rollback" => (new RedisCluster(null, [$seed]))->multi()->set($key, "text")->incr($key)->exec(),
            "cluster rollback of mset" => (new RedisCluster(null, [$seed]))->multi()->mset([$key => "text"])->incr($key)->exec(),
            "pooled cluster rollback" => createClusterOnPooledConnection($host, (int) $port, $key)->multi()->set($key, "text")->incr($key)->exec(),
            "cluster long error" => (new RedisCluster(null, [$seed]))->multi()->eval("error(string.rep('x', 9000))", [$key], 1)->get($key)->exec(),
            "pipelined long error" => $connection->pipeline()->multi()->eval("error(string.rep('x', 900))", [$key], 1)->exec()->echo("next")->exec(),
            "write" => $connection->incr($key),
            "transaction" => $connection->multi()->incr($key)->exec(),
            "cluster write" => $cluster->incr($key),
        }), "\n";
    } catch (RedisException | RedisClusterException $exception) {
        echo "exception ", strtok($exception->getMessage(), " "), "\n";
    }
}
