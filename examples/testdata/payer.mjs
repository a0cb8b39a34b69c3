// Deposits 1 at the URL in its argument until its input ends, with Node's fetch as it comes and no retry. It prints each outcome.
let going = true;
process.stdin.on("end", () => (going = false)).resume();

async function pay() {
  while (going) {
    const headers = { Authorization: `Bearer ${process.env.TOKEN}`, "Idempotency-Key": `${Math.random()}${Math.random()}` };
    try {
      const answer = await fetch(process.argv[2], { method: "POST", headers, body: '{"amount":1}' });
      const body = await answer.text();
      console.log(answer.ok ? "paid" : body.trim());
    } catch (failure) {
      console.log(`${failure.cause ?? failure}`);
    }
    await new Promise((done) => setTimeout(done, 20));
  }
}

await Promise.all(Array.from({ length: 8 }, pay));
