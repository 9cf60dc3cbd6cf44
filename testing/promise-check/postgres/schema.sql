-- A counter is accounts.base + wallets.amount + the number of its entries. Each write adds 1
-- through one table only, so a result is stale if any one of its dependencies is missing.
CREATE TABLE wallets (id bigint PRIMARY KEY, amount bigint NOT NULL);
CREATE TABLE accounts (id int PRIMARY KEY, base bigint NOT NULL, wallet_id bigint NOT NULL REFERENCES wallets);
CREATE TABLE entries (id bigint PRIMARY KEY, account_id int NOT NULL REFERENCES accounts);
CREATE INDEX ON entries (account_id);
INSERT INTO wallets SELECT -1000 - id, 0 FROM generate_series(0, :key_count - 1) id;
INSERT INTO accounts SELECT id, 0, -1000 - id FROM generate_series(0, :key_count - 1) id;

-- A copy of accounts.base behind a composite key. Each change moves a row from shop 2 to shop 1.
CREATE TABLE levels (shop int, item int, base bigint NOT NULL, PRIMARY KEY (shop, item));
INSERT INTO levels SELECT 1, id, 0 FROM accounts;
CREATE FUNCTION copy_base() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO levels VALUES (2, NEW.id, NEW.base);
  DELETE FROM levels WHERE shop = 1 AND item = NEW.id;
  UPDATE levels SET shop = 1 WHERE shop = 2 AND item = NEW.id;
  RETURN NULL;
END $$;
CREATE TRIGGER copy_base AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION copy_base();

-- A migration replaces this view.
CREATE VIEW adjustments AS SELECT -1 AS account_id, 0 AS amount;
CREATE VIEW totals AS
  SELECT a.id, a.base + w.amount + (SELECT count(*) FROM entries e WHERE e.account_id = a.id)
    + coalesce((SELECT j.amount FROM adjustments j WHERE j.account_id = a.id), 0) AS total
  FROM accounts a JOIN wallets w ON w.id = a.wallet_id;

-- Untracked. Each write inserts its id. A negative id makes COMMIT, which follows the write
-- barrier, wait for longer than a lease plus the time after which an abandoned block is deleted.
CREATE TABLE applied_writes (id bigint NOT NULL);
CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(8); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON applied_writes INITIALLY DEFERRED
  FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION delay_commit();
