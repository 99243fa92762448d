// Makes one call for test/contract, and prints its outcome as JSON: node way.js ADDRESS sample|poll REQUEST
import { ApiError, Client, Refusal } from "peersample";

const [address = "", method, json = ""] = process.argv.slice(2);
const request = JSON.parse(json);
const client = new Client(address);
try {
  const query = Buffer.from(request.query ?? "", "base64");
  const reply = await (method === "poll" ? client.poll({ ...request, query }) : client.sample(request));
  console.log(
    JSON.stringify({ reply }, (_, value) => (value?.type === "Buffer" ? Buffer.from(value).toString("base64") : value)),
  );
} catch (error) {
  if (!(error instanceof Refusal || error instanceof ApiError)) throw error;
  console.log(JSON.stringify({ failure: error instanceof Refusal ? `Refusal ${error.reason}` : `ApiError ${error.code}` }));
}
