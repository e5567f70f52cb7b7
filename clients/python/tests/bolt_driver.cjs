// Uses Neo4j's JavaScript driver on a branch. test_bolt.py runs it, and sends its arguments.
const assert = require("node:assert/strict");
const neo4j = require("neo4j-driver");

const { url, token, database } = JSON.parse(require("node:fs").readFileSync(0));
const driver = neo4j.driver(url, neo4j.auth.bearer(token), { useBigInt: true });

async function first(text, parameters) {
  return (await driver.executeQuery(text, parameters, { database })).records[0].get(0);
}

async function main() {
  const values = [null, true, 2n ** 63n - 1n, -0.5, "🌊' //", { list: [1n, [2.5]] }];
  assert.deepEqual(await first("RETURN $values", { values }), values);

  const path = await first(
    "CREATE p = (:Spring {`~id`: 'source', flow: 0})-[:flows_to {km: 1.5}]->(:Lake) RETURN p",
  );
  assert.deepEqual([path.start.elementId, path.end.labels], ["source", ["Lake"]]);
  assert.deepEqual(path.segments[0].relationship.properties, { km: 1.5 });

  const add = "MATCH (r:Spring) SET r.flow = r.flow + 1 RETURN r.flow";
  assert.deepEqual((await Promise.all([first(add), first(add)])).sort(), [1n, 2n]);

  const session = driver.session({ database, fetchSize: 100 });
  const tx = await session.beginTransaction();
  await tx.run(add);
  await tx.rollback();
  assert.equal(await first("MATCH (r:Spring) RETURN r.flow"), 2n);

  await assert.rejects(async () => await session.run("RETURN nothing"), /line 1, column 8/);
  assert.equal((await session.run("UNWIND range(1, 5000) AS i RETURN i")).records.length, 5000);
  await session.close();
  console.log("passed");
}

main().finally(() => driver.close());
