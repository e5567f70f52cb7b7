// Who has used how much, what runs now, and what was slow.

import { call } from '../lib/api.js';
import { bytes, duration, orNone, time } from '../lib/format.js';
import { Table, numberColumn, textColumn } from '../lib/table.js';
import { card, failure, later, paramsForm } from '../lib/widgets.js';

const USER_COLUMNS = [
  textColumn('User', (row) => row.user),
  numberColumn('Processor time', (row) => row.cpuSeconds * 1000, duration),
  numberColumn('Reads', (row) => row.reads),
  numberColumn('Commits', (row) => row.commits),
  numberColumn('Traffic', (row) => row.bytes, bytes),
];

const REQUEST_COLUMNS = [
  textColumn('User', (row) => row.user),
  textColumn('Node', (row) => row.node),
  textColumn('Branch', (row) => orNone(row.branch)),
  textColumn('Operation', (row) => row.operation),
  textColumn('Query', (row) => orNone(row.query)),
  textColumn('Began', (row) => time(row.beganUnixMillis)),
  numberColumn('Time', (row) => row.seconds * 1000, duration),
];

export const activity = (params) => [
  paramsForm('activity', params, 'Show', [['hours', 'Hours back', '1']]),
  later(() => tables(params)),
];

async function tables({ hours = 1 }) {
  const millis = Math.round(hours * 3_600_000) || 0;
  const [now, past] = await Promise.all([call('ListActivity', {}), call('GetUsage', { millis })]);
  const show = (columns, rows) => new Table(columns, 'There are none.').show(rows);
  const withId = [textColumn('Id', (row) => row.id), ...REQUEST_COLUMNS];
  return [
    past.silent.length > 0 && failure(`No answer from ${past.silent.join(', ')}.`),
    card('Users', 'A node counts from its last start', show(USER_COLUMNS, past.users)),
    card('Running now', 'The oldest come first', show(withId, now.activities)),
    card('Slowest requests', null, show(REQUEST_COLUMNS, past.slowest)),
  ];
}
