-- Prints a line for each promise that is broken.

SELECT 'money is not conserved'
WHERE (SELECT sum(balance) FROM wallets) + (SELECT sum(balance) FROM promoters)
    <> (SELECT count(*) * 10000000000::numeric FROM wallets);

SELECT 'purchases, requests, sold seats, tickets and sales differ in number'
WHERE :purchases <> ANY (ARRAY[
    (SELECT count(*) FROM requests),
    (SELECT count(*) FROM seats WHERE owner IS NOT NULL),
    (SELECT count(*) FROM tickets JOIN seats ON (id, owner, sales) = (seat, fan, sale)),
    (SELECT count(*) FROM tickets),
    (SELECT sum(sales) FROM promoters)]);

SELECT 'the tickets do not add up to what the promoters got'
WHERE (SELECT sum(price) FROM tickets) <> (SELECT sum(balance) FROM promoters);

SELECT 'a request that was sent again got another reply'
FROM (SELECT * FROM requests LIMIT 100) earlier WHERE purchase(id, seat, fan) <> reply;
