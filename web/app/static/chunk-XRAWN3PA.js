<<<<<<<< HEAD:web/app/static/chunk-XRAWN3PA.js
import{ba as i,fa as a,la as o,wa as s}from"./chunk-5F6TSZN2.js";function m(){let{client:r,status:{agreedBatch:t}}=s(),{data:d=0n}=a(async n=>{let[e]=t>0n?(await r.batches({...n,from:t,limit:1})).batches:[];return e?.number===t?e.firstTransaction+e.transactions:void 0},[t],n=>n===void 0?0:1/0);return n=>n<d?i(o,{tone:"good",children:"Final"}):i(o,{tone:"plain",children:"Posted"})}export{m as a};
========
import{ca as i,ga as a,ma as o,xa as s}from"./chunk-6FLNM6CL.js";function m(){let{client:r,status:{agreedBatch:t}}=s(),{data:d=0n}=a(async n=>{let[e]=t>0n?(await r.batches({...n,from:t,limit:1})).batches:[];return e?.number===t?e.firstTransaction+e.transactions:void 0},[t],n=>n===void 0?0:1/0);return n=>n<d?i(o,{tone:"good",children:"Final"}):i(o,{tone:"plain",children:"Posted"})}export{m as a};
>>>>>>>> 6140aaf3 (Keep old papers and lost phones from spending in the app):web/app/static/chunk-YFPGCRMX.js
