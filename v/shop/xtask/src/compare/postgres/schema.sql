-- Larkspur's purchase. The tables that are updated leave room in their pages, so that an update
-- needs no new index entry.

CREATE TABLE wallets (id int NOT NULL, balance bigint NOT NULL) WITH (fillfactor = 70);
CREATE TABLE promoters (id int PRIMARY KEY, balance bigint NOT NULL, sales bigint NOT NULL)
    WITH (fillfactor = 10);
CREATE TABLE seats (id int NOT NULL, price int NOT NULL, promoter int NOT NULL, owner int,
    sales int NOT NULL) WITH (fillfactor = 70);
CREATE TABLE tickets (seat int, sale int, fan int NOT NULL, price int NOT NULL,
    PRIMARY KEY (seat, sale));
CREATE TABLE requests (id bigint PRIMARY KEY, seat int NOT NULL, fan int NOT NULL,
    reply text NOT NULL);

CREATE FUNCTION purchase(request bigint, wanted int, buyer int) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    earlier requests;
    offer seats;
    answer text;
BEGIN
    -- Whoever sends this request again waits for the same lock, and then finds the reply.
    SELECT * INTO offer FROM seats WHERE id = wanted FOR NO KEY UPDATE;
    SELECT * INTO earlier FROM requests WHERE id = request;
    IF FOUND THEN
        RETURN CASE WHEN (earlier.seat, earlier.fan) = (wanted, buyer)
            THEN earlier.reply ELSE 'id_reused' END;
    END IF;

    IF offer.id IS NULL THEN
        answer := 'unknown_seat';
    ELSIF offer.owner IS NOT NULL THEN
        answer := 'sold';
    ELSE
        UPDATE wallets SET balance = balance - offer.price
            WHERE id = buyer AND balance >= offer.price;
        IF NOT FOUND THEN
            answer := 'insufficient_funds';
        END IF;
    END IF;
    IF answer IS NOT NULL THEN
        INSERT INTO requests VALUES (request, wanted, buyer, answer);
        RETURN answer;
    END IF;

    answer := format('seat:%s#%s for %s', wanted, offer.sales + 1, offer.price);
    UPDATE seats SET owner = buyer, sales = sales + 1 WHERE id = wanted;
    INSERT INTO tickets VALUES (wanted, offer.sales + 1, buyer, offer.price);
    INSERT INTO requests VALUES (request, wanted, buyer, answer);
    -- Last, so that the one lock that everybody wants is held for the least time.
    UPDATE promoters SET balance = balance + offer.price, sales = sales + 1
        WHERE id = offer.promoter;
    RETURN answer;
END $$;

-- Each sale finds its rows by index, even where a table is so small that a scan looks cheaper. A
-- scan would make serializable transactions conflict on the whole table.
ALTER FUNCTION purchase SET enable_seqscan = off;

INSERT INTO wallets SELECT id, 10000000000 FROM generate_series(0, :fans - 1) id;
INSERT INTO promoters SELECT id, 0, 0 FROM generate_series(0, :promoters - 1) id;
INSERT INTO seats SELECT id, 12000 - id % 101 * 100, abs(hashint4(id) % :promoters), NULL, 0
    FROM generate_series(0, :seats - 1) id;
ALTER TABLE wallets ADD PRIMARY KEY (id);
ALTER TABLE seats ADD PRIMARY KEY (id);
VACUUM ANALYZE;
CHECKPOINT;
