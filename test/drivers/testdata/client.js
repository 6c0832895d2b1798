// node-postgres: a shared pool, SET cellshift.tenant on each checkout, and named statements.
const assert = require('node:assert');
const { Pool } = require('pg');

async function main() {
  const tenant = process.env.TENANT;
  const pool = new Pool({ max: 2, options: '-c cellshift.session_tenant=on' });
  let count = 0;
  for (let isRunning = true; isRunning; ) {
    const client = await pool.connect();
    await client.query(`SET cellshift.tenant = ${client.escapeLiteral(tenant)}`);
    const inserted = await client.query({
      name: 'insert',
      text: 'INSERT INTO events (org_id, mood) VALUES ($1, $2) RETURNING mood',
      values: [tenant, 'calm'],
    });
    assert.equal(inserted.rows[0].mood, 'calm');
    await client.query('BEGIN');
    await client.query('UPDATE orgs SET event_count = event_count + 1 WHERE id = $1', [tenant]);
    await client.query('COMMIT');
    const { rows } = await client.query({ name: 'read', text: 'SELECT * FROM orgs WHERE id = $1', values: [tenant] });
    assert.equal(rows[0].event_count, ++count);
    isRunning = rows[0].is_running;
    client.release();
  }
  await pool.end();
  console.log(`iterations: ${count}`);
}

main();
