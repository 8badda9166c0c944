import { randomUUID } from 'node:crypto';
import fs from 'node:fs';
import path from 'node:path';

/** Durable write-once values, one file for each. A shop would use a table with a unique key. */
export class Store {
  constructor(directory) {
    this.directory = directory;
    fs.mkdirSync(directory, { recursive: true });
  }

  findValue(key) {
    const file = path.join(this.directory, key);
    return fs.existsSync(file) ? fs.readFileSync(file, 'utf8') : undefined;
  }

  /** Saves `value` unless `key` has one, and returns the value that it has now. */
  saveIfAbsent(key, value) {
    const temporary = path.join(this.directory, `${randomUUID()}.tmp`);
    fs.writeFileSync(temporary, value, { flush: true });
    try {
      fs.linkSync(temporary, path.join(this.directory, key));
    } catch (error) {
      if (error.code !== 'EEXIST') throw error;
    }
    fs.unlinkSync(temporary);
    const descriptor = fs.openSync(this.directory);
    fs.fsyncSync(descriptor);
    fs.closeSync(descriptor);
    return this.findValue(key);
  }
}
