// Adds 1 to a flow with Neo4j's JavaScript driver, through a proxy that loses one commit's reply.
const net = require("node:net");
const neo4j = require("neo4j-driver");

const { host, port, token, database } = JSON.parse(require("node:fs").readFileSync(0));
const COMMIT = Buffer.from("0002b0120000", "hex");
let commits = 0;

const proxy = net.createServer((client) => {
  const node = net.connect(port, host);
  let loses = false;
  client.on("data", (request) => {
    loses ||= request.includes(COMMIT) && ++commits === 1;
    node.write(request);
  });
  node.on("data", (reply) => {
    const isKeepAlive = reply.every((byte) => byte === 0);
    loses && !isKeepAlive ? client.destroy() : client.write(reply);
  });
  client.on("close", () => node.destroy()).on("error", () => {});
});

proxy.listen(0, "127.0.0.1", async () => {
  const driver = neo4j.driver(`bolt://127.0.0.1:${proxy.address().port}`, neo4j.auth.bearer(token));
  const raise = "MATCH (r:Reach) SET r.flow = r.flow + 1";
  const calls = {
    executeQuery: () => driver.executeQuery(raise, {}, { database }),
    beginTransaction: async () => {
      const transaction = await driver.session({ database }).beginTransaction();
      await transaction.run(raise);
      await transaction.commit();
    },
  };
  await calls[process.argv[2]]().catch(() => console.log("failed"));
  console.log(`${commits} sent`);
  await driver.close();
  proxy.close();
});
